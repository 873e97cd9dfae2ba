# `init` on a recovering server created an unlinked timeline

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** It exited with 0, all commits hung after the promotion, and the slot retained all WAL.

**Cause.** `init` never asked whether the server was in recovery.

**Fix.** It refuses while `in_hot_standby` is on. It asks before `IDENTIFY_SYSTEM`, because the end of recovery changes that
answer.

**Cost.** A script must wait for the end of recovery, or repeat `init`.

**Test.** `postgres::initialization::init_refuses_a_server_in_recovery`.
