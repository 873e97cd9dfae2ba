# An election needs a link between two replicas (open)

**Found by** a model tester (known bugs), from the manual.

**Symptom.** C is dead, and A and B reach the writer but not each other. No writer opens the timeline. Health is critical, and nothing is lost.

**Why it stays.** With today's messages, A cannot tell these runs apart:

1. A and B end at LSN 100. A correct writer wins both votes, and announces a term at 100.
2. B and C have committed 200. A faulty writer gets A's vote alone, and announces the same term.

If A follows in the second run, its log ranks highest, and a later election replaces acknowledged bytes.

**What would fix it.** Votes that the voter authenticates and the writer forwards. That needs a key that only log nodes share, also without TLS, and a change in
every client. It was not attempted.

**Test.** `known_issue_election_needs_a_link_between_two_replicas`.
