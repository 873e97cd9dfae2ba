# A corrupt block of the manifest emptied the disk

Known from [the journal](incremental-manifest.md#a-corrupt-part), and listed by a model reviewer of the known bugs.

**Symptom.** A start found one bad block in a part of the manifest, and dropped every replica of the node. One such block on each of two nodes was a loss of two disks.

**Cause.** A running node rewrites a corrupt part from memory. A start has no other copy.

**Fix.** Each part ends with 16 interleaved parity blocks. A start restores a damaged range of up to 64 KiB from them, and then begins the same rewrite. Version 0.6.0 reads only a part's `length`,
so it needs no format level. A second copy of each part would also survive a lost file, but doubles the manifest's writes and space.

**Cost.** Up to 64 KiB for each part.

**What remains.** A missing or truncated part, a part that 0.6.0 has written, and the file `manifest` itself still empty the disk, which is then rebuilt from its peers.
`known_issue_truncated_or_missing_part_without_a_repairer_or_at_a_start_leaves_the_disk_empty` and `known_issue_corrupt_manifest_leaves_the_disk_empty` show the first and the last.

A second copy of the file `manifest` was considered, and not built. Parity inside it needs a format level, because 0.6.0 expects the checksum at its end. A separate file doubles the writes and syncs of each
checkpoint, and 0.6.0 would leave it stale, so a disk that starts from it must count as damaged anyway. It would save the replicas only when two disks of a timeline fail at once.

**Test.** `start_restores_a_damaged_range_of_a_part_and_then_replaces_the_part`.
