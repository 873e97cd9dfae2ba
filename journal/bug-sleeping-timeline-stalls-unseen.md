# A page server that never heard of new bytes looked healthy

**Found by.** Model testers of the operator's tools and of the core.

**Symptom.** A page server was cut off from the three replicas of a hibernating timeline, which was then written. The health stayed `ok` or `degraded`
for 45 s. Separately, after `timeline repair --all-empty` a running page server never streamed the resumed log, and the health was `ok`.

**Cause.** A replica sent its notice once, for a vote or for the first append beyond the checkpoint. A repair causes neither. Only the page server
diagnosed `stream_stalled`, and only for timelines of which it had heard.

**Fix.** Every 2 s a log node visits its awake replicas. One that has no stream, and whose page server reports the same position below the commit as in the last
round, repeats the notice. After 10 s the node's report lists it, and it is `stream_stalled` if all reporting members, and at least two, list it.

**Rejected.** A third trigger in `reset_log` would have left the cut. "Uncheckpointed bytes and no stream" holds on the third replica of every active timeline,
so those would have filled each report's sample of 64 and hidden the stalled ones.

**Cost.** Eight bytes for each awake replica, the visit, and a map entry for each replica without a stream that is ahead of its page server. Without a broker,
each such replica sends a notice every 2 s. None of this was measured at scale.

**Not covered.** A page server that has applied the bytes, restarts before its checkpoint and then reaches no replica. It reports the stall at the first read or the next append.

**Tests.** `resumed_log_is_announced_and_reported_until_the_page_server_has_applied_it` in `log-node-core`, and
`stream_is_stalled_only_if_two_replicas_miss_the_page_server_and_none_has_it` in `health`.
