# A rebuilding node stayed unverified behind abandoned fetches

**Found by.** A model tester who reviewed the fixes for slow links and memory. It was a regression from 0.4.0.

**Symptom.** With one peer at 500 kbit/s and the other fast, an empty disk was still unverified after 50 s.

**Cause.** Verification needs an answer of the slow peer, which queued behind the replies to abandoned fetches. 0.4.0 closed that session as silent,
which discarded them. Since slow frames count as activity, it stayed open.

**Fix.** On a log node's replication sessions an incomplete frame counts as silence in every second period of 20 s, starting with the first.
Counting it always was rejected: a late reply is applied, and is the only progress of a node whose links are all slow.

That alone never completed a frame of over about 26 s (0.4.0: 3 s). The limit now applies only within 40 s of the pool's start, or of the last MiB fetched from any peer.

**Cost.** By construction, not measured: an answer can still wait about 23 s behind abandoned replies. A node whose peer links all need over 3 s
for a frame copies only about half of the time: `known_issue_slow_peer_links_count_as_silent_half_of_the_time`.

**Tests.** `slow_frame_ends_a_session_of_a_pool_that_limits_them`, `slow_frames_count_as_silence_only_while_fetches_complete`.
