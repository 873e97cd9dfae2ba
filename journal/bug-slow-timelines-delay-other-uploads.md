# Hanging uploads of three timelines made other timelines' segments late

- **Found by** a model tester of limits.
- **Symptom.** A quarter of the other segments were late, by up to 100 s.
- **Cause.** Each failure shrank the node's window to one segment. The failing segment was the oldest, so it took that slot again for 20 s, on every member in turn.
- **Fix.** A timeline's second failure shrinks no window. It limits the retries to one at a time, and each successful one adds another. A retry is queued by the time of its failure.
  After a timeout has taken the whole window, the newest segments go first for 4 s, and retries last. Retries still count toward the window.
- **Wrong guesses.** Queueing only the retries last gave 33 s in the simulation: a peer that takes over the leases tries each slow timeline once, oldest first.
  Queueing them last always would starve a timeline after one failure on a saturated node.
- **Cost.** On a node whose window holds one segment, another timeline still waits for one timeout, or up to 20 s.
- **Tests.** `hanging_timelines_make_no_other_segment_late`, and `slow_keys_make_no_segment_of_another_timeline_late` with the simulation's new `Fault::SlowKeys`.

## Late again

The case then failed two of three runs, with 33 to 45 s, after it had passed on an earlier commit. The changes in between were suspected, and no run blames one: four further runs of the failing commit passed,
with 18 to 21 s at most. Their event logs show that the bound above rests on luck. A node spends most of its time in a retry of 20 s, and a first attempt of another slow timeline (10 s) can follow it directly.
The 4 s for the newest segments end before the queue is empty if each upload takes 2 s, as on a busy machine.

| Option | Verdict |
|---|---|
| Queue each retry behind all segments that wait when the last one ends | Rejected on paper. A segment can wait on one node, lose its lease, and wait for a new retry on the next. |
| Exempt retries from the window | Rejected on paper. On a link that carries one segment in 15 s, the retry and each first attempt would time each other out for good. |
| First attempts pass a retry, until one of them fails beside it | Built and removed. Two runs still had 25 and 26 s: after any failure, the process doubles the timeout of first attempts too, and those of slow timelines kept ending the passing. |
| **A first attempt ignores the uploads that have taken over 3.5 s, within `transfer_bytes`** | Built. It applies only while successful uploads take under half of their target, and ends after a minute of failures alone. |

- **Result.** In three runs of the case, the longest waits were 10, 5 and 6 s.
- **Wrong guess.** A node without any measurement passed too, which made its first upload time out at 3 MiB/s in `limited_bandwidth_is_used_without_a_timeout`.
- **Cost.** If a fast link becomes too slow for three segments at a time, they can time each other out for a minute. Three hanging uploads of 16 MiB at once still fill the default `transfer_bytes`.
- **Tests.** `other_segments_do_not_wait_for_the_timeout_of_a_retry`, `first_attempt_passes_an_overdue_upload_only_on_a_fast_link`.
