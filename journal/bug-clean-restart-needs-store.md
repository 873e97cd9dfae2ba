# After a clean restart of an archiving primary, its gateway needs the store

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** In a store outage, commits fail until the store returns, although the gateway has streamed all WAL.

**Cause.** With `archive_mode = on`, a shutdown switches the segment, so the slot points into a trimmed one. A gateway's comparison starts at a multiple of 16 KiB, but its hashes at multiples of 1 MiB.

**Fix.** A gateway that has the hash of that MiB starts its comparison there.

**Cost.** Its reconnection reads up to 1 MiB more from the primary. A takeover has no hashes, and still reads at most 32 KiB before the slot's position.

**Rejected.** A gateway without hashes could accept the shutdown's checkpoint as evidence. That record has the time only in seconds, and after a switch its LSN is the same on any server, so two
copies of a disk that stop together could write equal ones. Such a gateway [waits for the store](bug-primary-crash-in-store-outage.md).

**Test.** `postgres::gateways::gateway_needs_no_store_after_a_clean_restart_of_an_archiving_primary`.
