# `timeline status` denied the quorum of two replicas without a link

**Found by.** A model tester, who saw "no quorum, 0 of 3 can vote" once, just after a commit.

**Cause.** It follows from the code, and was reproduced only in a unit test. With the third node down, each of the two is the other's only prober, so the broker calls both
`unreachable`. The diagnosis took that for a node that writers cannot reach either.

**Fix.** A replica that has answered the command at its catalog address counts toward the quorum. `unreachable` remains, and is critical.

**The broker.** It had no such answer, so `status` and the live page added `no_quorum` to `unreachable`. It now probes each node that reports while another's probe of it fails, and applies the same rule.

**Cost.** One probe a second for each such node. Two nodes that only the broker reaches are `unreachable` without `no_quorum`.

**Tests.** `replicas_that_answer_a_client_form_a_quorum_without_a_link_between_them` and `replicas_that_answer_the_broker_form_a_quorum_without_a_link_between_them` in `health`.
