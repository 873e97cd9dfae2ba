# A repeated `init` printed a timeline that the server could not continue

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands. No release had it.

**Symptom.** After `max_slot_wal_keep_size` had removed WAL, `init` succeeded, `ingest` exited, and commits waited.

**Cause.** `init` accepted any slot with the timeline's name, without comparing WAL.

**Fix.** That of [the copied primary](bug-init-adopts-original-for-clone.md): it refuses, and names `--independent`.

**Cost.** Version 0.4.0 created the second timeline without that option.

**Test.** `postgres::initialization::repeated_init_gives_a_fenced_primary_no_timeline` shows the refusal, which does not depend on
the slot's state.
