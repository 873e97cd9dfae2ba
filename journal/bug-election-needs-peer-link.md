# An election needed a link between two replicas

**Found by** a model tester (known bugs), from the manual.

**Symptom.** C is dead, and A and B reach the writer but not each other. No writer opens the timeline. Health is critical, and nothing is lost.

**Cause.** From the announcement alone, A cannot tell these runs apart:

1. A and B end at LSN 100. A correct writer wins both votes, and announces a term at 100.
2. B and C have committed 200. A faulty writer gets A's vote alone, and announces the same term.

If A follows in the second run, its log ranks highest, and a later election replaces acknowledged bytes.

**Fix.** Each process signs its votes with HMAC-SHA-256 and a random key, which its status tells to other log nodes. After `unavailable`, the writer repeats its
announcement with the signed votes, and A confirms the election from them by the same rule. That opening takes about 2 s.

**Cost.** One HMAC and about 80 bytes for each vote, not measured.

**Remainder.** The opening still waits if the logs differ, because a replica takes adopted bytes only from a peer. It also waits if A or B has restarted since
they last spoke, and for a writer or replica of version 0.4.0. The replicas deliver the new commits only once one of them reaches a peer.

**Tests.** `writer_opens_on_two_replicas_without_a_link`, `only_an_unchanged_vote_of_a_peer_for_the_term_confirms_an_election`,
`known_issue_election_needs_a_link_between_two_unequal_replicas`.
