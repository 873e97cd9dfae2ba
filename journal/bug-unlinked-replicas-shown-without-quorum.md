# `timeline status` denied the quorum of two replicas without a link

**Found by.** A model tester, who saw "no quorum, 0 of 3 can vote" once, just after a commit.

**Cause.** It follows from the code, and was reproduced only in a unit test. With the third node down, each of the two is the other's only prober, so the broker calls both
`unreachable`. The diagnosis took that for a node that writers cannot reach either.

**Fix.** A replica that has answered the command at its catalog address counts toward the quorum. `unreachable` remains, and is critical.

**Still open.** A broker has no such answer, so in that state `status` and the live page add `no_quorum` to `unreachable`.

**Cost.** None.

**Tests.** `replicas_that_answer_a_client_form_a_quorum_without_a_link_between_them` and `known_issue_broker_denies_the_quorum_of_two_replicas_without_a_link` in `health`.
