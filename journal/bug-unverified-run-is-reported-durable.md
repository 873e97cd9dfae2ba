# A checkpoint counted although its run was not in the store

**Found by.** A model tester of the history part.

**Symptom.** One PUT of a run went to a copy of the bucket. The manifest was cross-checked, the replicas trimmed, and after a restart no
server could load the shard.

**Cause.** Only the manifest was cross-checked. A compaction also deleted its inputs without any check of its output.

**Fix.** `ShardWriter::verify_last_commit` has every part of every run cross-checked, inherited runs included. Reports and deletions wait
for it. If a part is confirmed absent, the owner commits the runs of the newest complete manifest again and replays from there. A check
before the commit was rejected on paper: checkpoints, and with them memory and the last checkpoint of a stopping fleet, would wait for the
log nodes.

**Cost.** Three small GETs for each new part, and for each part of the shard after a claim, 16 parts at a time. The first trim after a claim
waits for them. Superseded runs stay while no log node reaches the store.

**Test.** In `remote-store`,
`checkpoints::tests::lost_objects::{checkpoint_with_a_lost_part_does_not_count_and_the_previous_one_is_committed_again,
run_that_only_its_writer_finds_does_not_count, inputs_of_a_lost_merge_are_not_deleted}`.
