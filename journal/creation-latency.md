# Creation until the first commit

## Problem

At 500 creations a second, with a store that takes 25 ms and 200 ms at p99, the first commit came after 449 ms at p99 (target 300). Beside a silent zone and a store
four times as slow it took 2.3 s (target 1 s).

All figures are single runs of `scenarios/creation*.toml`, at real-time priority on 32 cores that other work kept at a load of 80 to 200. Other writers' commit
p99 was about 2 ms, so the machine added little.

## The limit

Commits are serial. Each is a PUT, and then the second fastest of the verifiers' reads, each of which is three concurrent GETs. A creation waits for the rest of the
current commit, and for its own. A Monte Carlo model of only that, with log-normal requests and five verifiers:

| Requests | p50 / p99, ms |
|---|---|
| Each sent once | 149 / 512 |
| **Repeated after each median, at most twice** | 106 / 198 |
| Always three at once | 55 / 123 |

The last triples every request, also on a store whose latency does not vary. Pipelining the next PUT behind an unverified one was rejected on paper: it needs a GET of its
predecessor in any case, because a store can acknowledge a write and drop it.

## Each change

| Variant | 500 a second, p50 / p99 ms | Silent zone and slow store |
|---|---|---|
| Before: the committer repeats a request at p90, verifiers never | 191 / 449 | 946 / 2,343 |
| All repeat at the median, and an early check of the predecessor ages from its answer | 148 / 274 | 831 / 2,703 and 836 / 3,015 |
| A verification has a read of its own (development build) | | 512 / 905 |
| Clients merge more as the latency grows (below) | 148 / 254 | 532 / 1,036 and 537 / 1,073 |

On an idle machine, three alternating runs of the second scenario gave a p99 of 1,819 to 1,933 ms before, and 942, 963 and 1,090 ms after. **Its target is thus met in about half of the runs.** The model's limit
for this hedging is 820 ms, and earlier repetitions would lower it at the price of more requests.

**A wrong guess:** that hedging would do the same for the slow store. The store's request log showed verifiers that were busy with a confirmation of the chain's end, which is a
listing, four GETs and two checks in turn. A process had only one read in flight, so any client that asked for an unknown timeline delayed every commit.

The cost is about 2.5 times the PUTs and 3 times the GETs of the catalog under continuous changes: 30 and 500 a second. That does not grow with the fleet.

When the zone falls silent during the creations, the scenario's writers wait for their watch's 3 s of silence (p99 was 4.8 s before, and is 3.6 s in `region-sessions.toml`). They follow the whole catalog and
send no lookup. A client that sends one now leaves a silent node after 250 ms, and an accepted proposal leaves a silent committer after 300 ms. Neither was timed.

## 5,000 a second

The earlier 46% of timeouts did not reproduce with one client and enough processor time: the old code had a p99 of 434 ms, and no failure. With 30 clients on 135 machines it collapsed,
and the main threads of all five committers were saturated by calls. A call whose headers were 150 ms late went to the next committer too. The first then counted as silent until it won a race, so every
later call went to both, and then to all five.

| Option | Verdict |
|---|---|
| A node that answers other calls is busy, and its calls are not repeated. A silent one gets a call only every 250 ms. | Built |
| The interval between a client's proposals is 3 ms for each unanswered one | Built. The rate of calls falls with the square root of the latency. |
| The committer reports progress, which restarts the caller's timeout | Built |
| One call with all waiting proposals of a forwarding node | Argued: with 30 to 90 forwarders, each has one proposal in 20 ms. It needs a lasting stream to gain anything. |

With all three, `creation-burst.toml` has a p99 of 285 ms, and other writers' commit p99 is 6 ms, against 10 ms before and 2 ms at 500 a second. 30 clients created 15,000 a second on six log nodes, with a p99 of 275 ms until the catalog's answer. They were not measured apart, nor on many machines. Thousands of clients
with a few creations each still cost the committer a call for each.

## Bulk creation

Thirty clients with 20,000 timelines in each request reached 22,000 to 30,000 a second on those machines, because three committers planned the same requests. Planning inserted each timeline into a copy
of the catalog, compared that with the original twice, and applied the batch again.

Plain creations now follow the other proposals of their batch, so no catalog needs to hold them. A large batch is applied in one walk of the leaves, and a commit takes the oldest requests up to 200,000 changes.
`cargo bench --bench idle_timelines` creates 197,000 to 229,000 a second on a small catalog, and 110,000 on average up to 20 million. A fifth of those requests still took the old path, because one of their random ids had
PostgreSQL's format. That is fixed, and a difference of two catalogs now skips the equal rows of a leaf. Together those gave 312,000 and 176,000 a second.

## In the slice

The first run of `region-sessions.toml`, at a load of 270, broke no promise and failed no append. It missed four bounds: creation p99 was 346 ms, and 3.6 s in the fault, the stall p99 35 ms, and the
wake-up p99 102 ms. Commit p99 without a fault was 48 ms, so the machine accounts for some of that.
