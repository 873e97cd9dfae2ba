# `failover` sealed, and then stalled on a standby whose upstream was behind

**Found by.** A model tester of the operator's tools.

**Symptom.** No server could commit, and the error blamed a correct `restore_command`.

**Cause.** PostgreSQL runs `restore_command` only after its stream fails.

**Fix.** The [replay check before the seal](bug-failover-unchecked-settings.md) refuses such a standby, and the error names
`primary_conninfo`.

**Cost.** As there.

**Test.** `postgres::standbys::failover_to_a_standby_whose_restore_command_fails_seals_nothing` covers the check.

**Rejected or open.** The operator must still stop the upstream or clear `primary_conninfo`.
