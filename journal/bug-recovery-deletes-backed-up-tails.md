# A recovery lost offloaded bytes that the backup held

- **Found by:** a model tester of the operator's tools.
- **Symptom:** 9 of 20 timelines with no write since the backup were unreadable after the recovery, and the nodes deleted the
  backup's tail objects.
- **Cause:** A rewrite had moved their extents to new objects. Only a disk's metadata said what an object held, so the older objects
  were unusable.
- **Fix:** A tail object ends in an index. `--recover-store` reads the indexes if an object is lost, and the first start redirects
  each part of a lost extent to an object that holds it. The other parts stay lost, and are listed.
- **Cost:** Up to 4 KiB of padding and about 25 bytes for each extent in every object. Objects of 0.4.0 have no index, so a
  disk's first start under 0.5.0 records its extents in `catalog/initial-extents`, which stays.
- **Test:** `bytes_that_a_rewrite_has_moved_are_recovered_from_the_tail_objects_of_the_backup`,
  `bytes_rewritten_after_the_upgrade_are_recovered_from_tail_objects_without_an_index`,
  `lost_extent_keeps_only_the_parts_that_no_source_holds`.

Rebuilding the lost object was rejected on paper: if it also held newer bytes, the result would hide their loss.

An object that 0.4.0 itself has rewritten cannot be used. Two runs of 0.4.0 that offload two timelines of equal length in opposite orders, with their
contents exchanged, and then rewrite them, leave the same backup and the same disks, but need different answers:
`known_issue_rewritten_bytes_are_not_recovered_from_tail_objects_without_an_index`.
