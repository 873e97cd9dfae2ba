# Patroni's standbys served abandoned rows, or were never promoted

**Found by.** A model that listed the known bugs from the documents, and a model tester of the PostgreSQL integration.

**Symptom.** With the shipped configuration, a standby showed rows that a failover then dropped. If it lacked one unconfirmed byte, Patroni promoted nobody.

**Cause.** The standbys streamed from the primary, with `--allow-streaming`. `maximum_lag_on_failover: 0` was meant to turn a check off, but is its strictest value.

**Fix.** The tag `nostream` leaves only `restore-wal`, and the lag has no limit. The callback that dropped a standby's slots is gone: the module does that once it is safe,
and until then the slot keeps a former primary from [showing unconfirmed rows](bug-unconfirmed-rows-on-primary.md). Patroni discards a `primary_conninfo` in `recovery_conf`, so its
standbys cannot use a gateway.

**Cost.** It needs Patroni 3.3. Under an earlier one, `restore-wal` stops the standby. Standbys are about a second late, and pause in a store outage.

**Test.** `postgres::patroni::`, in which the primary now has unconfirmed WAL when it is lost.
