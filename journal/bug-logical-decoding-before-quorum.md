# Logical decoding on a primary returns a commit that no quorum has

**Found by.** The model that fixed [unconfirmed rows](bug-unconfirmed-rows-on-primary.md), as a remainder of that fix.

**Symptom.** A slot returns an insertion whose commit still waits, and which no query sees. A failover can drop it.

**Cause.** Decoding reads up to the primary's local flush LSN. The module guards only commits and reads of tables.

**Open.** No fix has been tried. `synchronized_standby_slots` exists only from version 17 on, and holds back only failover slots. The module would have to wrap each output plugin's callbacks.

**Test.** `known_issue_logical_decoding_on_a_primary_returns_an_unconfirmed_commit`.
