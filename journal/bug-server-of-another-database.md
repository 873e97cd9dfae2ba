# A server or a backup of another database was accepted

**Found by.** Model testers of the PostgreSQL integration and of the user's commands.

**Symptoms.**

- `init --independent` gave a running primary a second timeline, which confirmed its commits after the first was sealed.
- `init --name shop` accepted a clone that had become `blog`, and wrote its WAL into the log of `shop`.
- The backup of `blog` was recorded for `shop`, followed it, and was promoted.

**Cause.** Copies of a template share the system identifier, and can share any one segment. Each command had a check of its own. That of `init` saw only active slots,
needed SQL, and took an error for consent.

**Fix.** `ownership.rs` has the one rule: no slot of another lineage, and no record of belonging to one. The module writes that record from the server's slots, at the start
of each replication connection, and so before each base backup.

| Option | Verdict |
|---|---|
| `init` writes the record | A role that may only replicate cannot, and existing databases would never get one. |
| Ask the server for the slot of every timeline with its system identifier | One round trip for each copy of the template, after a listing of the catalog. It remains for servers without the list. |
| Compare the backup's first segment with the log | A backup without WAL has none, and a standby soon removes it. |

**Cost.** A copy must drop the original's slot before `init --independent`. Each ingestion connection has two more commands. Backups of 0.6.0 have no record, and pass as before.

**Tests.** `postgres::ownership::`.
