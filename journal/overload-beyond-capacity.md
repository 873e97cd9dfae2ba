# Twice the capacity, for minutes

## Problem

With the store, a page server's memory or the processors as the limit, the fleet acknowledged what it could not deliver or upload. The scenarios `overload-*` limit one resource each.
All figures are single runs on a machine that others loaded (load average 150 to 300 on 32 cores), with surges of 50 to 120 s.

| Cause | Evidence | Change |
|---|---|---|
| A log node never slowed a consumer's writers below 8 MiB/s. The region's page servers take about 1 MiB/s from each node. | Checkpoints carried 12 MB/s, and 20 MiB/s were acknowledged. 7,757 of 26,233 page reads failed, and delivery took 89 s. | While checkpoints limit a page server, the minimum falls, to half of what it checkpoints. |
| The limit vanished with the signal, so the writers' whole backlog arrived at once. | From reading. | It rises gradually, so the server holds any rate by how often it signals. That needs no new message. |
| The server signalled once memory was short, and a paused timeline then waited for a checkpoint of over 10 s. | Delivery took 11.6 s with the first forecast. | It signals while the memory would not last until the next checkpoint. |
| The upload limit allowed each timeline one waiting segment, and a busy timeline's next segment always went last. | With 200 timelines, uploads waited for 78 s, and 339 leases moved. | From a wait of 5 s a node limits all appends. A segment is overtaken by at most 4 s. |
| A writer's 32 MiB of backlog take 16 s at 2 MB/s. | Commits took up to 30 s with the lower minimum alone. | The backlog is what is sent in 1 s, or in 2 s if a log node is the limit. One timeline gets a sixteenth of that, or its share. |
| A hot timeline's weight followed its present backlog, which so decayed exponentially. After a large append it waited for several rounds. | Its commits took 18 to 22 s. | The weight follows the peak, and a turn costs at most 1 s of the queue. |
| An iteration took 4,000 appends but started 128 reads for streams, the newest first. A commit that is 2 s late needs such a read. | Delivery took 23 s, and stayed late after the surge. | Streams are read in order, and clients get a sixteenth while they are behind. |

## Results

The surge lasts 120 s, and lasted 50 to 70 s in the runs before the changes. The capacities are nominal or estimated, not measured apart. The rows of uploads and of the zone's loss precede the last two changes, and the latter tolerated pauses of 4 s.

| `overload-` | Before | Acknowledged | Failed reads | Longest delivery | Late commits | 30 s later |
|---|---|---|---|---|---|---|
| `uploads` | Uploads took 78 s, and commits 64 s at p99 | 12.2 MiB/s, the link's rate | 0 | 34 ms, and uploads 19 s | 0 | Normal |
| `checkpoints` | 7,757 failed reads | 6.9 MiB/s on links of 12 MB/s, which also carry merges | 0 | 14 s | 0 | Commit p99 of up to 2.8 s |
| `zone-loss` | Not run | 7.3 MiB/s | 0 | 9 s | 0 | Normal |
| `page-memory` | 173 failed reads, and delivery of 39 s at 16 MiB/s | 5.5 MiB/s | 0 | 4.5 s | 0 | Commit p99 of up to 2.3 s |
| `log-processors` | Not run in this form | 263,000 appends/s of about 350,000 | 0 | 4.4 s | 5,089 | Normal |
| `page-processors` | Not run in this form | 166,000 appends/s | 528 | **102 s** | 420 | Delivery of 10 s, and then normal |

**Only the uploads meet the aim of 80% without a broken promise.** What stands in the way:

- **Page servers' processors.** Two earlier runs, in which every signal lowered the minimum, failed no read and delivered within 5 and 11 s, at 91,000 and 121,000 appends/s. The last has other changes too, and its
  cause is not traced. The next thing to try is the flag for a backlog in the sockets that has lasted for seconds.
- **Concurrent checkpoints share a slow link and end together,** so the rate swings, and their merges outlast the surge.
- **With little memory, the forecast leaves capacity unused.** The previous build took more by pausing timelines for longer.
- **A writer accepts up to 32 MiB in the first 3 s,** and the hottest timelines then commit late. The generator was also seconds late in both runs with limited processors.
- **Offloading.** With `disk_budget` at 3 GiB, offloads and merges took 60% of the log nodes' CPU, goodput fell from 450,000 to 60,000 appends/s, and 65 reads failed. It had not recovered after 40 s.

`region-double` and `triple-load` were not repeated.

## Rejected and wrong guesses

- **A rate in the consumer's signal** would need a new request, which a log node of 0.6.0 refuses.
- **A lower minimum for external consumers.** All slow consumers share one bucket on a node, so one tenant's signals would slow the others' timelines.
- **A lower minimum for every signal of a page server.** One that waits for the processor signals at any rate. At a load average of 300, a bulk load then ran at 11 MB/s against 18 before. Only signals about memory now carry the flag that lowers it.
- **Tolerating pauses of 4 s** gained nothing in `overload-page-memory`, and made 239 deliveries of `overload-checkpoints` late.
- **Limiting uploads through the node's read budget.** One node with a slow link would then fall behind its peers. With consumer credit, a quorum ignores it.
- **Ignoring pauses of under 2 s** raised the goodput of `overload-page-memory` from 6.7 to 9.3 MiB/s, but the rate swung between none and all, and delivery took 11 s. Such pauses now hold the rate.
- **Six log nodes on one CPU** showed a collapse that proves nothing: their periodic work alone took most of it.

## Costs

- Heavy writers get `BufferFull` earlier: after 0.5 s behind a slow consumer or store, and after 3 s without credit. A timeline with under 4 KiB waiting never does.
- While a backlog stands, a timeline with large records gets more than its share of its tenant's bytes.
- A writer of 0.6.0 keeps its 32 MiB, so its commits can take longer at the lower rates. It ignores the upload limit until it leads by 32 MiB, and is then not read.

## Tests

`slow_store::` in the simulation's `node` target, `writers_that_obey_the_signal_use_the_memory_and_cause_no_long_pause`, `streams_are_read_in_order_before_fetches_and_a_lasting_backlog_is_reported`,
and the scenario `slow-checkpoints`, in which the previous build delivered 5,137 records late and failed reads.
