# A backup of a running cluster left a shard unloadable

**Found by.** A model tester of the operator part.

**Symptom.** The backup had a manifest whose runs were compacted before they were copied. The server retried the missing run forever.

**Cause.** Only the last manifest was ever loaded.

**Fix.** Once the run is confirmed absent and no later manifest exists, `load_usable_view` takes the runs of the newest complete one of the
previous 256 manifests, or none, and logs the missing key. The store keeps every segment, so the log rebuilds the rest. A prefix of the
incomplete manifest's runs would be wrong, because a merge omits pages that later runs overwrite. `store verify` still uses the strict load.

**Cost.** A replay from that manifest, or from the start of each timeline.

**Test.** In `remote-store`, `checkpoints::tests::lost_objects::shard_with_an_incomplete_manifest_loads_an_older_one_or_none`, and the
end-to-end test `server_replays_the_log_after_the_loss_of_its_last_manifests_or_of_its_runs`.
