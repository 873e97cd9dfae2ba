# `failover` took a cascading standby's padding for divergence

- **Found by** a model tester of the PostgreSQL commands. 0.4.0 has it too.
- **Symptom.** If the log ended at a WAL switch, `failover` refused a healthy cascading standby as diverged, at each repetition.
- **Cause.** A standby can send the rest of a switched segment before it has received the zeros, so its own standby gets the old content of a
  recycled file. PostgreSQL ignores those bytes, but the comparison did not.
- **Fix.** `failover` and `init` accept a first difference that follows the switch record, on a server that has passed that segment. The successor
  starts with the next segment, so it does not ingest that padding.
- **Cost.** The last segment is read once more after a difference. A history file's digest still covers the padding, so by the source, `init` refuses
  such a server once it has removed that segment.
- **Test.** `postgres::restart_points::failover_ignores_only_the_padding_of_a_switched_segment`.
