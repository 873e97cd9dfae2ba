# A node that returned with very many awake replicas did not verify them

**Found by** a model tester's scenario with 1.3 million awake timelines on six log nodes. Eight minutes after the load, two returned nodes still had 640,000 of their 667,000 replicas unverified, and their
sessions kept timing out.

**Reproduction.** Three log nodes, a page server and two writers on four cores, with 200,000 timelines that each take an append in 20 s. One node loses power for 10 s, and the load continues for 78 s.

An iteration of the event loop starts at most 96 fetches. Three kinds of work grew with the unverified replicas, and made every iteration long.

| Cause | Evidence | Fix |
|---|---|---|
| Each tick maintained a fifth of the nonquiescent replicas, and searched all of them for due probes. It outlasted its 50 ms, so every iteration had one. | Over half of the profile, with 300,000 replicas | A tick visits about 8,192, and the sweep takes longer |
| Writers polled each unverified replica every 640 ms: 300,000 polls a second here, and a million at full size | The next profile was led by requests and their refusals | While no append of the timeline is uncommitted, a writer polls every 10 s. The replica reports its verification anyway. |
| Each opening or closing of a peer's session, the node's own included, looked up every replica by its id. A return has about ten such events. | A quarter of a profile during the return | One pass by index, and none for the node's own session |

One run each, on a machine with a load of 150 to 270 from other work:

| Build | Verified 30 s after the start | After 50 s | All |
|---|---|---|---|
| Before | 1,000 | 3,000 | 135 s, nine tenths of them after the load |
| Bounded ticks | 30,000 | 62,000 | 129 s |
| All three | 108,000 | 185,000 | 53 s |
| With the later pacing of catch-up by slack | 19,000 | 27,000 | 91 s, three fifths of them in the 11 s after the load |

The last two fixes were not measured apart. Sessions did not time out at this size, so the third is the inferred cause of that symptom. The full size was not run again.

**A wrong guess** was that the ticks were the only cause. With 300,000 replicas and twice the appends, that fix alone verified almost nothing until the load had ended.

**Cost.** With 667,000 nonquiescent replicas a sweep takes 4 s, so their timeouts and retries, and the node's gauges, are that late, and most probes of a silent writer are omitted. Up to 40,960 nothing changes.
If a replica's report of its verification is lost, an idle writer resumes sending to it up to 10 s later, or 640 ms after its next append that does not commit.

**What remains.** In the last row the four cores had no slack, which probably held the verification at the floor of that pacing. Each replica needs two fetches, and the health report lists every unverified one once a second. Writers of 0.6.0 still poll.

**Tests.** `tick_maintains_a_bounded_number_of_replicas_and_a_sweep_reaches_all`, `writer_polls_an_unverified_replica_rarely_unless_an_append_is_uncommitted`.
