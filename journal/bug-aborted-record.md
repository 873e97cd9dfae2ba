# `failover` and `init` lost the commits after an aborted WAL record

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** A primary crashed inside a record, restarted and acknowledged 10 commits. Both commands then linked a server without
them, with exit code 0.

**Cause.** `has_complete_record` read only `xl_tot_len`. PostgreSQL aborts such a record and writes new ones from the first
missing page on, inside that length.

**Fix.** The check reads every page header that the record spans, as `XLogDecodeNextRecord` does, and starts again at a page that
does not continue it.

**Cost.** It reads the whole next record instead of 8 bytes.

**Test.** `postgres::records::commits_after_an_aborted_record_are_not_lost`.
`record_ends_agree_with_pg_walinspect_wherever_the_log_ends` cuts real WAL with three aborted records and three switches at up to
20 positions in each record.

**Rejected or open.** Trusting a length that ends inside the log: the log can also end inside the record that follows the aborted
one, and `failover` would wait for it forever.
