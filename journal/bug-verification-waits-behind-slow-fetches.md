# A rebuilding node stayed unverified behind abandoned fetches

**Found by.** A model tester who reviewed the fixes for slow links and memory. It was a regression from 0.4.0.

**Symptom.** With one peer at 500 kbit/s and the other fast, an empty disk was still unverified after 50 s.

**Cause.** Verification needs an answer of the slow peer, which queued behind the replies to abandoned fetches. 0.4.0 closed that session as silent,
which discarded them. Since slow frames count as activity, it stayed open.

**Fix.** On a log node's replication sessions an incomplete frame counts as silence in every second period of 20 s, starting with the first.
Counting it always was rejected: a late reply is applied, and is the only progress of a node whose links are all slow.

That alone never completed a frame of over about 26 s (0.4.0: 3 s). The limit now applies only within 40 s of the pool's start, or of the last MiB fetched from any peer.

A node whose peer links all need over 3 s for a frame then still copied only half of the time, because those frames counted as progress. Without a faster peer, the silence now
lasts 6 s of every 40, which suffices to discard the abandoned replies. Seconds until an empty disk was verified, in one run each:

| Peer links, Mbit/s | Timelines × MiB | Silence of 20 s | 6 s (chosen) | None |
|---|---|---|---|---|
| 2, 2 | 1 × 16 | 148 | 111 | 100 |
| 2, 2 | 6 × 3 | 112 | 128 | 107 |
| 2, 2 | 4 × 8 | 306 | 213 | 248 |
| 1, 1 | 1 × 8 | 158 | 103 | 90 |
| 1, 1 | 3 × 6 | 277 | 181 | 338 |
| 0.6, 0.6 | 1 × 9 | 356 | 193 | 152 |
| 0.3, 2 | 1 × 10 | 110 | 71 | 68 |
| 0.5, 2 | 6 × 2 | 115 | 93 | 128 |
| 0.1, 2 | 3 × 4 | 147 | 130 | 141 |

**Cost.** By construction, not measured: an answer can still wait about 23 s behind abandoned replies. Links that slow pause for 6 s of every 40, and for the first 20 s after a start.

**Tests.** `slow_frame_ends_a_session_of_a_pool_that_limits_them`, `slow_frames_count_as_silence_only_while_fetches_complete`, `silent_period_is_short_without_a_faster_node`.
