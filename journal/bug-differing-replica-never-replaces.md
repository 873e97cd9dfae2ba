# A differing replica never replaced its bytes

**Found by** a model tester (review of the commit rule).

**Symptom.** A replica that was cut from its peers got 8 differing bytes and 3 MB of correct ones. It committed nothing after the cut, and kept `segment_mismatch`.

**Cause.** A replacement rewrites the later bytes, and gave up unless the fetch or the cache had them.

**Fix.** The replica reads them from its disk into the cache, and replaces at the next fetch.

**Cost.** That read evicts up to half of the cache. A larger suffix waits, with the alarm, [until a peer has trimmed](bug-second-content-after-a-trim.md) the differing bytes.

**Test.** `replica_replaces_a_content_whose_later_bytes_exceed_a_fetch_and_are_not_cached`.
