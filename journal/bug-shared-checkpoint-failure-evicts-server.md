# The end of a shared checkpoint failure evicted a healthy page server

- **Found by** a model tester of the interfaces. It was a regression: version 0.4.0 moved no shard.
- **Symptom.** For 30 s, the store failed every server's PUTs of runs, while their probe objects passed. The first server to recover evicted
  its peer, which stayed out for 60 s. No shard had a follower meanwhile.
- **Cause.** A failing peer gets 10 successful writes of this server to notice the end of a shared outage. They were counted by probes, also
  while this server's own checkpoints failed, so none remained when that failure ended.
- **Fix.** The count stays at zero while this server's checkpoints or claims fail. Their retries wait at most 1 s, so a peer recovers in time.
- **Cost.** A peer that keeps failing after a shared failure is replaced 10 s later. A server with nothing to checkpoint still judges
  its own access by probes alone, as it has no other evidence. A model tester of the fix showed it evicting its busy peer (2 of 2). That is open, and no fix was
  tried: it would have to probe with an object like a run. Its test is `known_issue_idle_server_evicts_its_peer_while_all_run_uploads_fail`.
- **Tests.** `shared_checkpoint_failure_moves_no_shard_although_probes_pass_and_it_ends_at_different_times`.
  `server_whose_checkpoints_keep_failing_after_a_shared_failure_loses_its_shards` guards the replacement.
