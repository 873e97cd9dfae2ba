# After a clean restart of an archiving primary, its gateway needs the store

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** In a store outage, commits fail until the store returns, although the gateway has streamed all WAL.

**Cause.** With `archive_mode = on`, a shutdown switches the segment, so the slot points into a trimmed one. A gateway's comparison starts at a multiple of 16 KiB, but its hashes at multiples of 1 MiB.

**Open.** No fix has been tried. Starting at a hashed chunk would help only the same gateway. Another one would have to accept the shutdown's checkpoint as evidence.

**Test.** `known_issue_gateway_needs_the_store_after_a_clean_restart_of_an_archiving_primary`. With `archive_mode = off`, the gateway streams.
