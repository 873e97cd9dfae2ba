# A recovery gave up a segment that the backup and the disks held together

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too.
- **Symptom.** The start of a segment was offloaded before a backup. The segment was then completed and uploaded, but not trimmed. After the restore,
  the recovery listed all of it as gone, and even the bytes on the disks were unreadable.
- **Cause.** A replica releases its extents once the segment has matched, and the recovery searched the tail indexes only for extents that a disk still had.
- **Fix.** If the disk starts within a missing segment, the recovery takes the earlier bytes from any node's tail objects, and uploads the segment.
- **Cost.** By construction: the first such segment makes that node's recovery read the index of every tail object.
- **Test.** `uploaded_segment_is_recovered_from_the_disks_and_the_tail_objects_of_the_backup`.
