# `init` accepted a fenced primary that a failover had promoted

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands.

**Symptom.** It printed the sealed timeline, with exit code 0.

**Cause.** Adopting a linked timeline checked no seal.

**Fix.** `init` asks a quorum first, and refuses a sealed timeline.

**Cost.** One round trip.

**Test.** `postgres::initialization::init_refuses_a_promoted_primary_that_is_fenced`.
