# A working PostgreSQL standby kept the fleet `degraded`

**Found by.** A model tester of upgrades. No release had it.

**Symptom.** `consumer_absent` showed from 5 s after a segment completed until the next restart point.

**Cause.** A standby has no stream, and reports once per `checkpoint_timeout`.

**Fix.** The timeout is 3 h on a PostgreSQL timeline. The first report can take two checkpoint intervals, so this covers a
`checkpoint_timeout` of 1 h.

**Cost.** A dead standby is named only after 3 h; findings about the disks do not wait for it. Another consumer that has no stream
and reports less often than every 5 s is still shown as absent.

**Test.** `postgres_consumer_is_not_absent_between_restart_points`.
