# A promoted server repeated values of a sequence

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** A sealed primary acknowledged 58 of 60 commits of `SELECT nextval(...)`, and its successor returned 35 of those values again.

**Cause.** One WAL record reserves 32 further values. Only the transaction that writes it gets an id, and the module took every other for read-only.

**Fix.** `object_access_hook` reports `nextval` in each transaction that calls it. Before the commit, the module gives that transaction an id and an `XLOG_NOOP` record,
because PostgreSQL waits only for a commit with both.

| Option | Verdict |
|---|---|
| Look for the transaction's lock on a sequence | It would also see a C extension that calls `nextval_internal`, but the local lock table has no accessor in every version. |
| Wait only until the current WAL is confirmed | Cheaper, but a sealed primary would keep acknowledging reserved values. |
| A logical message instead of `XLOG_NOOP` | Consumers of logical decoding would receive it. |

**Cost.** Such a transaction costs as much as a write: an id, two small records, a sync and the quorum's round trip. That includes temporary and unlogged sequences.

**Test.** `postgres::module::commit_of_nextval_waits_although_an_earlier_record_covers_its_value`.
