# A page server that replays many backlogs exceeds its memory limit

- **Found by** a model tester of clients and page servers. 0.4.0 has it too.
- **Symptom.** After a restart, 256 timelines with 1 MB of small updates each took a server to about 2,100 MiB, against a stated 690.
- **Cause.** A timeline paused only after it had applied one of its own chunks, so the limit admitted one more chunk of every timeline.
- **Fix.** From 16 MiB above the limit, a chunk is refused, and its stream restarts paused at the applied LSN. Such timelines resume as far as the free memory covers their chunks, the smallest first. Followed shards are refused from their half, and never block owned ones. Refused timelines also count as small timelines for a discard.
- **Cost.** A refused chunk is sent again. While stalled owned shards hold the memory that far above the limit, other shards wait for a discard or a checkpoint. They used to advance by a chunk per checkpoint.
- **Remainder.** A model tester of the fix restarted a server with 768 backlogs while checkpoints failed. A small timeline stalled for 46 s, and for 48 s without the fix. That is a form of `known_issue_delivery_stops_at_the_memory_limit_while_checkpoints_fail`.
- **Check.** The simulation never reaches 16 MiB, so it ran once with that margin set to a byte. An earlier such run showed a followed shard that blocked an owned one.
- **Tests.** `backlog_of_a_followed_shard_defers_no_owned_timeline`, `backlog_of_many_timelines_is_replayed_within_the_memory_limit` (76 MiB of changes without the fix, at a limit of 12), and `restarted_stream_keeps_its_durable_lsn_only_under_the_same_claim`.
