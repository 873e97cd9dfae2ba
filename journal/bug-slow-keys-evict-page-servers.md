# A few slow keys evicted most page servers

- **Found by** a model tester of limits.
- **Symptom.** Uploads of a tenth of the runs' keys hung for 100 s, at 3 MB/s. Seven or eight of nine servers lost all shards.
- **Cause.** One flag held the outcome of the process's last write, so one key's retries marked the server as failing. One timeout also shrank the transfer window
  to that transfer's size, and its retry then held the whole window, so no other write could clear the flag.
- **Fix.** A server fails only after 10 s without any successful write. A timeout shrinks the window only if the transfer shared it and no other was fast meanwhile.
  Transfers that have timed out twice run one at a time.
- **The same mistake elsewhere.** A server with one busy shard has no other write, so it tests a run's key in its other shards in turn, and a success counts.
  A failing store probe counts only while no checkpoint succeeds, because its own key may be the slow one.
- **Cost.** A server that can write no run is replaced after about 20 s instead of 12. While its only runs fail, it writes 8 MiB every 5 s.
  A shard with a slow key keeps that key, and is not trimmed until the store answers.
- **Wrong guess.** I first serialized every retry after a timeout. On a saturated link each of them then waited for a whole round of the window, and one checkpoint was pending for 59 s.
- **Result.** No server lost a shard (one run, load average 170 on 32 cores).
- **Tests.** `slow_keys_move_no_shard_whether_other_shards_are_busy_or_idle`, `server_whose_runs_all_hang_is_still_replaced`, `keys_that_always_hang_delay_no_other_transfer`,
  `failing_probe_key_is_no_store_failure_while_checkpoints_succeed`.
