# A failover from an empty timeline refuses a cascading standby (open)

- **Found by** a model tester of the PostgreSQL commands. 0.4.0 refuses it too.
- **Symptom.** The standby has every record, and the error blamed settings that were correct. Nothing is sealed or lost.
- **Cause.** Its upstream standby stays on the old PostgreSQL timeline until the new one has a record, and keeps the stream open. A streaming standby
  runs no `restore_command`, so it does not see the history file that its promotion needs.
- **Fix.** None, and no attempt: `failover` would have to change `primary_conninfo` or end the WAL receiver, which its role need not be allowed to do.
  The error now names the stream.
- **Test.** `known_issue_failover_from_an_empty_timeline_refuses_a_cascading_standby`, which also shows that stopping the upstream standby helps.
