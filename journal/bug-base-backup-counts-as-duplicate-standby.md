# A base backup counts as two standbys with one name

- **Found by** a model tester of the check for duplicate standby names, whose regression it is.
- **Symptom.** `failover` refused while `pg_basebackup` ran against the standby with a listed `application_name`.
- **Cause.** The check counted all rows of `pg_stat_replication`, and a backup has two.
- **Fix.** It ignores senders in the state `backup`.
- **Cost.** None. A role that may not read that state still counts both.
- **Test.** `base_backup_with_a_synchronous_name_does_not_block_a_failover`.
