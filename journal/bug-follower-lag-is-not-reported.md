# Nothing reported a follower that lagged

**Found by.** A [run on many machines](bug-page-servers-end-without-shards.md#the-stall-after-a-kill).

**Symptom.** Reads stalled for 4.3 s after an owner's kill, because its follower was already behind. No finding had said so.

**Cause.** `stream_stalled` covers only owned timelines, and only those that stand still.

**Fix.** A page server notes a commit LSN for each followed timeline that is behind. If it has not applied that LSN 10 s later, it reports `follower_lagging`.

**Cost.** A second pass over the streams for each health report. A lag below 10 s does not show.

**Test.** `follower_lags_once_it_misses_a_commit_for_ten_seconds_although_it_advances` in `health`. No test shows it on real processes.
