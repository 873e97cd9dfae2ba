# A nearly full digest file published a key without its digest

- **Found by** a model tester, by reading.
- **Symptom.** A recovery took the oldest verified segment for one with another content. It listed the correct copy as gone, even with `--accept-uncompared-segments`.
- **Cause.** `list_entries` skipped the first entry of a full file as a key whose digest was evicted. A file counts as full before its first eviction, and the learning of digests stops there.
- **Fix.** The lowest bit tells the two kinds of entry apart, and only a leading key is skipped.
- **Cost.** The hashes have 63 bits.
- **Test.** `oldest_segment_of_a_full_file_never_reads_as_different`.
