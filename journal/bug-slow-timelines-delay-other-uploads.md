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
