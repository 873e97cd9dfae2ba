# A live peer without the bytes disabled backfill

**Found by** a model tester of the core.

**Symptom.** A lagging replica had no link to the peer with the bytes. The timeline committed while the third node was down, and stopped when that node returned unverified.

**Cause.** `request_backfill` required that no peer is alive, whether or not it could supply the bytes.

**Fix.** A replica asks its writer once as many fetches in a row as it has live peers have brought nothing. **Cost.** A replica whose fetches fail for another reason also asks its writer, once a second.

**Test.** `lagging_replica_is_backfilled_beside_a_live_peer_that_lacks_the_bytes`.
