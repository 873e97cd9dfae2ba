# A standby ignored a failover while it waited for the rest of a record

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** If the sealed log ended inside a record at a segment boundary, the standby stayed stale without an error.

**Cause.** PostgreSQL retries a missing or invalid segment forever, and reads the record again only after a valid page that does
not continue it.

**Fix.** Once a successor has left the timeline before an empty segment, `restore-wal` returns that segment with such a header and
no record. It does so only for a server that has the preceding segment, and no WAL of its own in this one.

**Cost.** None.

**Test.** `postgres::records::standby_follows_a_log_that_ends_inside_a_record_at_a_segment_boundary`.

**Rejected or open.** `pg_switch_wal()` on the new primary: `init` and `ingest` need no SQL access.
