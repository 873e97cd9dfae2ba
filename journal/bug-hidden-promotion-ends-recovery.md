# A promotion that the store hid at the start ended a recovery early

**Found by.** The model that fixed the catalog, from the source. Another model reproduced it on processes.

**Symptom.** A recovery started while no node answered and the store denied the last catalog batch. The store and the nodes then returned.
The server was promoted at the end of the first timeline, with 2 of 3 confirmed rows and no error.

**Cause.** With `recovery.signal`, PostgreSQL looks for the latest timeline only at its start. `restore-wal` took the store's denial for an
absence. At the end of the log it knew the successor, but could not tell this server from one with a fixed `recovery_target_timeline`.

**Fix.** An unconfirmed denial is recorded in `base/pgsql_tmp`. Each later request that reaches the cluster fails with 200 if that timeline
exists. The end of the log needs a quorum, so this check precedes it. A restart removes the record and follows the promotion.

**Rejected.** Failing on every unconfirmed denial would end point-in-time recovery from the bucket alone.

**Cost.** One more lookup for each request of such a recovery, which takes up to 1.6 s while no node answers. A real failover during it also
stops it once.

**Test.** The three in `postgres::hidden_timelines`, of which `promotion_that_the_store_hid_while_no_node_answered_ends_no_recovery` fails
without the fix.
