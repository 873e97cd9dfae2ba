# With one free WAL sender, `failover` sealed but could not link

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands. No release had it.

**Symptom.** Every repetition failed with SQLSTATE 53300, and no server committed.

**Cause.** The checks held one replication connection at a time, and the link holds two.

**Fix.** `failover` first opens two at once. Rewinding its slot, and creating one on a server that is already promoted, precede
the seal anyway.

**Cost.** Two more connections. Another client can still take a WAL sender after the check.

**Test.** `postgres::standbys::failover_with_one_free_wal_sender_seals_nothing`.
