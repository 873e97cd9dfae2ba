# Simultaneous failovers to two standbys both printed one timeline

**Found by.** A model tester of the clients and connectors.

**Symptom.** Both callers started `ingest`, and the second one could fence the first. No commit was lost.

**Cause.** A repetition compared the server with the timeline's WAL, and an empty timeline has none.

**Fix.** The link's commit adds a tombstone whose id is a hash of the server's first record header. A server with another header is refused,
and loses its slot. A second tombstone marks the links that have the first. A new field would have stopped the catalog on nodes of 0.4.0.
Two recoveries with `recovery.signal` that end within one second write equal records, and count as copies of one server.

**Cost.** Two tombstones for each link. The other server can no longer take over an empty timeline by repeating the command.

**Test.** `postgres::overlaps::only_one_of_two_failovers_to_one_timeline_number_succeeds`.
