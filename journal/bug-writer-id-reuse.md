# A client appended in another writer's term

**Found by** a model tester (known bugs). Reading for the same mistake found two more ways.

**Symptom.** The correct writer was told that its bytes were committed, but every replica had the other client's in their place.

| Cause | Fix |
|---|---|
| States, votes and refusals showed the writer's id, which suffices to announce its term. | Only log nodes see another writer's id. |
| After a restart, a catch-up or a membership change, any session could append without an announcement. | Only the session of the last announcement may append. |
| A replica that had voted for a term's loser, and then fetched that term, took the loser for its winner. | It forgets that vote's candidate. |

**Cost.** None for correct writers. A node of 0.4.0 shows the id until it is upgraded.

**Tests.** `impersonation_of_the_open_writer_replaces_no_acknowledged_byte`, and `impersonation::` for each cause.
