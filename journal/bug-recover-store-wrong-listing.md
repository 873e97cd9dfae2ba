# The recovery trusted one listing

- **Found by:** a model tester of the known bugs.
- **Symptom:** A listing that omitted a key made all nodes report a readable range as gone. A stale one made them skip uploads,
  and the replicas then trimmed the only copies.
- **Cause:** `--recover-store` took a listed key for a stored object, and an unlisted one for a lost object.
- **Fix:** It reads the size and last block of every segment and tail object. An object is missing only after two answers: a 404
  and the listing, or a confirmed absence.
- **Cost:** Two or three GETs, of up to 1/128 of a large segment, for each segment of each replica in each pass.
- **Test:** `listed_segment_that_cannot_be_read_is_reported_as_missing`,
  `listing_that_omits_or_invents_a_key_does_not_change_the_result`.
