# A long comparison after a crash failed the first commits

**Found by.** A model that listed the known bugs from the documents.

**Symptom.** Commits failed with SQLSTATE 55000, and the advice to run `init`, while walbroker compared over 35 s of WAL. At 1 Gbit/s that is about 4 GiB, by calculation.

**Cause.** [The pause of the timeout](bug-primary-at-another-address.md) ended after 30 s, because a frozen process keeps its connection too.

**Fix.** Those 30 s omit the time in which a WAL sender of walbroker is catching up. `wal_sender_timeout` ends such a stream within 4 s if its process freezes.
The array of WAL senders has another layout in each version, so each connection records the address of its own entry, whose first fields are the same.

**Cost.** A first commit can wait for as long as the comparison takes.

**Test.** `postgres::module::first_stream_timeout_pauses_for_as_long_as_walbroker_receives_earlier_wal`.

**Wrong guess.** The test first streamed right after its login, and failed: a WAL sender gets its entry only after the login's transaction. It now runs `SHOW` first, as ingestion does.
