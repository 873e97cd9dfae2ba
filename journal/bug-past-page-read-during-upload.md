# A past page fails once with "has no checksums"

- **Found by** a model tester of histories, five times on a directory store without a fault.
- **Cause.** On a directory, an upload stores the segment and then its checksums. A replay asked the replicas only for a segment that was absent.
- **Fix.** It asks them for one without checksums too. They trim nothing before the upload has ended. **Cost.** None.
- **Test.** `past_page_is_read_while_an_upload_has_yet_to_store_its_checksums`.
