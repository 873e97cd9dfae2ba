# A manifest that went to a bucket copy stopped its shard's checkpoints

**Found by.** A model tester of the history part.

**Symptom.** The owner waited without end for its own manifest, and nothing was checkpointed or trimmed for 75 s.

**Cause.** The wait could not distinguish a wrong store, which an operator corrects, from the right store, which will never have the
manifest.

**Fix.** If the manifest is absent or differs after a check of the store has passed, the claim ends with `Diverged`, and the server discards
the shard and loads it again. The manifest was never cross-checked, so nothing rests on it.

**Cost.** That server answers no read of the shard while it replays. The case had its next checkpoint after 4 s.

**Test.** In `remote-store`, `checkpoints::tests::lost_objects::writer_ends_its_claim_if_its_manifest_is_lost_or_differs`, and the
end-to-end test `server_replays_the_log_after_the_loss_of_its_last_manifests_or_of_its_runs`.
