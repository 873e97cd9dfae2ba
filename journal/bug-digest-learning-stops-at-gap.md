# A node learned no digest before a missing segment

- **Found by** a model tester, by reading.
- **Symptom.** After an upgrade or with a new disk, a node never learned the digests of the segments that precede a missing one. It refused their reads while no other node reached the store.
- **Cause.** Each pass goes backwards, and left the timeline at the first missing object.
- **Fix.** It skips a missing or corrupt segment.
- **Cost.** By construction: each pass requests every missing segment again, within the fleet's limit of 100 requests a second.
- **Test.** `node_learns_the_digests_that_precede_a_missing_segment`.
