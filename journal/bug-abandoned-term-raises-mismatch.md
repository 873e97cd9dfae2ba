# A checksum of an abandoned term raised a false alarm

**Found by** a model developer, by reading. Reproduced in a unit test only.

**Symptom.** With correct writers, a replica raised `segment_mismatch` after an election had adopted its tail of term 1 and dropped a peer's bytes of term 2.

**Cause.** It compared the peer's checksum of term 2 with its own bytes, and remembered the peer as having another content.

**Fix.** A difference counts only in the current term. Otherwise a later checksum or a fetch compares the range. **Cost.** None.

**Test.** `checksum_of_an_abandoned_term_raises_no_alarm`.
