# New and returning page servers got no shard from an overloaded one

- **Found by** a model tester of limits.
- **Symptom.** Six servers were added to two whose checkpoints took over 10 s. They owned no timeline 100 s later, and over 90% of the reads timed out.
- **Cause.** The balance used `accepts_shards` for the giver too. A successor also had to catch up with a paused owner, but only that owner's late checkpoints could free its memory.
- **Fix.** An owner that answers, does not exit and has no store failure is part of the balance, and only receives nothing. If it is overloaded and either server is paused,
  a successor that has loaded the shard takes it. Its own checkpoint then frees the memory of both.
- **The same mistake elsewhere.** An owner that was behind its input never reported a missing source, so it kept a shard whose replicas it could not reach.
  It now does while two or more log nodes are silent, because no answer of theirs can be waiting in its sockets.
- **Cost.** Such a move abandons the owner's pending checkpoint of that shard.
- **Result.** The shards had moved after 15 s, no timeline was paused after 40 s, and no later read failed (one run, load average 104 on 32 cores).
- **Tests.** `added_servers_take_their_share_from_owners_that_stay_stalled`, `returning_rack_ends_the_overload_of_the_survivors`,
  `overloaded_owner_reports_a_missing_source_while_several_log_nodes_are_silent`.
