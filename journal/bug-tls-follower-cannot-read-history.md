# With TLS, a follower served no past or inherited page

**Found by** a model tester of recorded histories.

**Symptom.** Without any fault, a follower answered `UNAVAILABLE` after 10 s to each read that needed an incomplete segment. Those reads held the replay permits, so the owner's reads timed out too.

**Cause.** With a certificate, a page server's reader has the role of a consumer. Log nodes permitted a page server other than the owner only `Subscribe` and `Recover`. No test combined TLS, a follower and past pages.

**Fix.** Any page server may also send `Read` and `GetState` for a timeline of a shard. It could already subscribe to the same bytes. **Cost.** None.

**Test.** `owner_and_follower_read_past_pages_of_an_incomplete_segment_with_tls`.
