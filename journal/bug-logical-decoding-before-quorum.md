# Logical decoding on a primary returns a commit that no quorum has

**Found by.** The model that fixed [unconfirmed rows](bug-unconfirmed-rows-on-primary.md), as a remainder of that fix.

**Symptom.** A slot returns an insertion whose commit still waits, and which no query sees. A failover can drop it.

**Cause.** Decoding reads up to the primary's local flush LSN. The module guards only commits and reads of tables.

**Fix.** The module wraps `rm_decode` of the transaction and logical message entries in PostgreSQL's `RmgrTable`. On a primary, each such record waits until walbroker has
confirmed its end. SQL functions and WAL senders share that path.

**Wrong guess.** The module seemed to have to wrap each output plugin's callbacks. `synchronized_standby_slots` exists only from version 17 on, and holds back only failover slots.

**Cost.** A decoder that has caught up waits for the quorum, which it polls every 10 ms. In an outage it fails after the timeout of a first commit, and a subscriber reconnects.

**Tests.** `postgres::decoding::logical_decoding_on_a_primary_returns_only_confirmed_commits` and `logical_decoding_on_a_primary_returns_no_unconfirmed_message`.
