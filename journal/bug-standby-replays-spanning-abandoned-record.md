# A restarted standby replayed abandoned WAL that began with a long record

**Found by.** The model that fixed the PostgreSQL commands, from the source. No release had it.

**Symptom.** A standby that had received WAL beyond a promotion, and restarted before the new `ingest` reached the switch LSN,
served rows of the old primary.

**Cause.** `restore-wal` looked for a valid abandoned record only within the segment of the switch.

**Fix.** It reads the standby's following segments until that record is complete.

**Cost.** More local reads, until `ingest` reaches the switch LSN.

**Test.** `postgres::standbys::restarted_standby_does_not_replay_an_abandoned_record_that_spans_segments`.
