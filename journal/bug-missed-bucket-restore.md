# The nodes missed the restore of a recent backup

- **Found by:** a model tester of the known bugs.
- **Symptom:** A backup was restored within seconds. Ten trimmed segments were gone, and 85 s later health was ok and trimming
  went on.
- **Cause:** The backup had every node's last write counter, which advances once a minute.
- **Fix:** Each node samples the segments that it uploads or cross-checks, one for each second, and looks for them after it has
  written its next counter. A missing one suspends it. `store-history` holds that segment, or else the newest sample, so the node
  refuses to start until the recovery, also after a crash.
- **Cost:** Up to 60 one-byte GETs a minute, and one small synced write a second, for each log node. The deletion of a sampled
  segment looks like a restore.
- **Test:** `restore_that_keeps_every_write_counter_suspends_a_node_and_prevents_its_start`.

Advancing the counter before each trim was rejected on paper: it adds store latencies to every upload, and would reuse a counter's
slot within the delay of a late PUT. Bytes that were trimmed before the restore are lost in any design.

The loss of a node's newest segment cannot be told from a restore. In one run, a backup precedes the upload and is restored just after
it. In another, only that segment is deleted then. The store and every disk are equal, and the first run must refuse the start. An object
written after each sample would shorten that period to a second, but not end it, and was not built:
`known_issue_loss_of_the_newest_segment_counts_as_a_restore`.
