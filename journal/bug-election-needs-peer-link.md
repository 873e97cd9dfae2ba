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

Version 0.6.0 trusts its writers, and has no signed votes.

## Unequal logs

The opening still waited if the logs differed, because a replica took older bytes only from a peer. So did the commits of an open writer that needed a lagging replica.

| Option | Verdict |
|---|---|
| The writer reads the adopted tail and appends it | Rejected on paper. A seal accepts no append, the limits on uncommitted bytes would refuse it, and it does not cover an open writer. |
| The writer relays whole answers to fetches | Rejected on paper. State transfers and reconciliations rest on a peer's own answer, behind its generation. |
| **The replica asks its writer, which fetches and returns only the bytes** | Chosen. |

The writer passes bytes on only from a verified replica that follows its own term, so they are bytes of its own log. The receiver takes them on the elected session, and only up to the
adopted log's end or its gap. It skips a trimmed prefix only if reports have confirmed its upload and checkpoint, which needs a broker. The writer does nothing while the other members can commit.

**Limit.** A rebooted or excluded replica still needs a link, as it does with an equal log. That is
`known_issue_election_needs_a_link_for_a_rebooted_or_excluded_replica`.

**Cost.** The bytes cross the writer's link twice, 1 MiB for each round trip. A healthy fleet sends nothing. A writer or donor of version 0.5.0 takes no part.

**Tests.** `writer_opens_on_two_replicas_without_a_link`, `writer_opens_on_two_unequal_replicas_without_a_link`, `open_writer_commits_with_a_lagging_replica_without_a_link`,
`seal_completes_on_two_unequal_replicas_without_a_link`, and with real processes `unequal_replicas_without_a_link_elect_a_writer_and_trim`.

## Behind the trim point

The reports that had to confirm a trim were missing without a broker, and were dropped after a `set-consumer`. By reading, a donor that hibernates before its next report sends none either.
The writer now sends the donor's trim point as `trimmed` before the bytes. A backfill above the log's end cannot prove the trim alone, because a writer passes one answer to every replica that waits.

**Cost.** One small request for each such skip. A writer of 0.6.0 still needs the reports.

**Test.** `election_needs_no_link_or_broker_for_a_replica_behind_the_trim_point`.

## Open

Neither was built.

| Case | What a fix needs |
|---|---|
| The donor has offloaded the missing bytes, and the store fails (`known_issue_backfill_needs_the_store_for_offloaded_bytes`) | The writer must relay the donor's first byte on disk. `trimmed` cannot carry it, because it proves an upload, and a node of 0.6.0 would end the session at a new request. |
| The replica has rebooted or was excluded | The peer must store the replica's new generation before it answers, and tell its clients. A writer cannot state a node's generation today, so this is a change of `core::rules` and of their model. |
