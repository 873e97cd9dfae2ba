# Deleting a mismatched segment did not end its alarm

- **Found by:** a model tester of the object store.
- **Symptom:** On a directory store, `segment_mismatch` stayed after the documented remedy.
- **Cause:** The deleted segment's checksum object remained, and its conditional create failed as a mismatch.
- **Fix:** Once the segment equals the uploader's bytes, a differing checksum object is overwritten.
- **Cost:** None.
- **Test:** `upload_replaces_the_checksums_of_a_deleted_segment`.
