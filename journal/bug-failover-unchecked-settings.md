# `failover` checked neither `restore_command` nor `synchronous_standby_names`

**Found by.** A model tester of the PostgreSQL commands, from reading the code.

**Symptom.** With a failing `restore_command`, it sealed the timeline and then stalled. With empty `synchronous_standby_names`, it
promoted a server whose commits waited for no log node.

**Cause.** The checks required only that `restore_command` was set.

**Fix.** Before the seal, the standby must replay every record that is committed at that time. That tests any command, also a
wrapper script. An empty `synchronous_standby_names` is refused.

**Cost.** While the old primary still writes, a failover takes up to one more `wal_retrieve_retry_interval`, during which that
primary commits.

**Test.** `postgres::standbys::failover_to_a_standby_whose_restore_command_fails_seals_nothing` and
`failover_refuses_a_standby_that_would_commit_asynchronously`.

**Rejected or open.** Requiring the name `walbroker` in that setting: `ingest` can have another `--pg-application-name`, which
`failover` does not know.
