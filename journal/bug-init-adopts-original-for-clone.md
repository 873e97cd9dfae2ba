# `init` gave a copy of a primary the original's timeline

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands. No release had it on a lineage's first timeline.

**Symptom.** The copy's `ingest` fenced the original's, whose base backup then recovered the copy's rows.

**Cause.** A repeated `init` took the slot's name as proof of ownership, but a copy of the data directory includes the slots.

**Fix.** `init` refuses a server with the slot of an unsealed timeline, and names both remedies. WAL cannot tell an idle copy from
its original. A promoted server had the same mistake, and is refused once its timeline has WAL. Before that, a repetition after an
error must succeed, so a copy made between the promotion and the first `ingest` gets the same id, like any second server with that
timeline number.

**Cost.** A script cannot use `init` to look up a timeline. A copy needs `--independent`.

**Test.** `postgres::initialization::init_refuses_a_copy_of_a_primary` and `init_refuses_a_copy_of_a_promoted_primary`.
