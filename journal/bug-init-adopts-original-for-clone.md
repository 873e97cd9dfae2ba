# `init` gave a copy of a primary the original's timeline

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands. No release had it on a lineage's first timeline.

**Symptom.** The copy's `ingest` fenced the original's, whose base backup then recovered the copy's rows.

**Cause.** A repeated `init` took the slot's name as proof of ownership, but a copy of the data directory includes the slots.

**Fix.** `init` refuses a server with the slot of an unsealed timeline, and names both remedies. WAL cannot tell an idle copy from
its original. A promoted server had the same mistake, and is refused once its link exists, even while the timeline is empty.

A repeated `failover` still accepts a copy whose WAL agrees, because it looks like the restarted original. That loses nothing: the
command asks for a replacement, the copy has every commit, and the first commit on either server excludes the other.

**Cost.** A script cannot use `init` to look up a timeline: after a lost answer, the id is in the error message. A copy needs
`--independent`.

**Test.** In `postgres::initialization`: `init_refuses_a_copy_of_a_primary`, `init_refuses_a_copy_of_a_promoted_primary`,
`init_refuses_a_copy_of_a_promoted_server_whose_timeline_is_empty` and `repeated_failover_to_a_copy_loses_no_commit`.
