# Successful block repairs shared one deadline

Found by a model tester of replication.

**Symptom.** A node reopened its disk as unverified after 47 successful repairs and no failed one.

**Cause.** Only a poll without corruption cleared the deadline.

**Fix.** A successful repair clears it too.

**Cost.** A disk that keeps producing repairable damage stays in service. `block_repairs` counts it.

**Tests.** `successive_block_repairs_do_not_reopen_the_disk`.
