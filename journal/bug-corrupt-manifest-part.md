# A corrupt block of the manifest emptied the disk

Known from [the journal](incremental-manifest.md#a-corrupt-part), and listed by a model reviewer of the known bugs.

**Symptom.** A start found one bad block in a part of the manifest, and dropped every replica of the node. One such block on each of two nodes was a loss of two disks.

**Cause.** A running node rewrites a corrupt part from memory. A start has no other copy.

**First fix.** Each part ended with 16 interleaved parity blocks, which restored a damaged range of up to 64 KiB. A missing or truncated part, and any damage of the file `manifest`, still emptied the disk.

**Fix.** Every file of the manifest is stored twice, and the parity is deleted. A start takes each damaged block of a part from its copy, and then begins the rewrite. The scrubber reads both.
A start from `manifest.copy` keeps every replica but counts as damaged, because that file is older after a crash between the two writes, or after 0.6.0 has run. Version 0.6.0 ignores the new names, so they need no format level.

| Option | Verdict |
|---|---|
| Refuse to start | Without its index the bytes are unreadable anyway, so the node would only stay down until an operator wipes it |
| Keep the timelines that the other parts describe completely | The oldest part has nearly all metadata, so little would survive its loss. The log's replay would also have to skip the dropped timelines |
| A hard link to each part | Covers a removed name, and no damaged block |

**Cost.** Twice the manifest's writes and space. A checkpoint has two more syncs, and one more for a new part, all in the background. In `merges_keep_the_parts_few_and_cost_in_proportion_to_the_changes`, merges write 35.6 MB for 10 MB of changes.
In `large_appends_are_buffered_while_log_files_have_to_be_filled`, checkpoints write just over 1% of the log's bytes. Both tests' bounds were raised.

**What remains.** A part that 0.6.0 has written has no copy until its next merge, which an idle node may never have, and nothing replaces a deleted copy. A model tester showed it after an upgrade:
`known_issue_part_without_a_copy_gets_none_and_its_damage_leaves_the_disk_empty`. There was no time to try the fix, which is to begin the rewrite at a start that misses a copy. It then rewrites all metadata once, in the upgrade. The same damage in a file and in its copy is the loss of that disk.

**Tests.** `truncated_or_missing_part_without_a_repairer_or_at_a_start_loses_nothing`, `corrupt_or_missing_manifest_leaves_the_disk_unverified_and_loses_nothing`, `outdated_copy_of_the_manifest_is_never_verified`,
`part_and_its_copy_restore_each_other_unless_one_block_is_damaged_in_both`, `start_restores_a_damaged_range_of_a_part_and_then_replaces_the_part`.
