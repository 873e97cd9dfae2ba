# A rebooted node that had missed a deletion waited 7 s for a silent node

**Found by.** A model tester who checked a record of requests. Version 0.4.0 had no such wait.

**Symptom.** Beside a silent node, two others rebooted 2 s apart. Commits resumed 7 s after the later start, against the promised 5 s.

**Cause.** A cross-check called each node once. The later node refused the connection, and the round then awaited the silent one for 6 s.

**Fix.** While a starting node waits for a matching one, a round repeats its failed calls after a second.

**Cost.** One call a second to each failing node during that wait, as without a silent node.

**Test.** `starting_node_calls_a_failed_verifier_again_while_another_is_silent` in `service`.

**Rejected.** Shorter rounds, which could accept a match before a slower denial arrives.
