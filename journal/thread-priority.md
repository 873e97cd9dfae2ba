# Uploads yield the processor to the event loop

## Problem

On the region's 4-core machines, a log node's loop waited 21% to 35% of the time in the run queue, beside threads whose work no commit waits for.

## Options

The three nodes of the slice each had their own cores and one variant, which a script applied to the threads of the unchanged program. Cells are the loop's wait in the run queue, in ms a second, from one run
for each column. The machine had a load average near 200, and other programs caused part of each wait.

| Variant | One core, half the load | The same again | Two cores, three times the bytes |
|---|---|---|---|
| None | 274 | 221 | 315 |
| **Nice 5 for reads and uploads** | | 230 | 242 |
| Nice 5 also for merges and checkpoints | | 199 | |
| Nice 10 for all of them, and in the first column for digests | 154 | | 195 |
| A time slice of 1 ms for the loop and the log writer, with `sched_setattr` | 198 | | |

Uploads took 0.04 cores in the first two columns and 0.17 in the last. Their lag stayed under 0.5 s at p99.

## Decision

Compression and MD5 of uploads run in a pool of their own at nice 5, in every role. They hold no lock, and have 30 s. The pool itself was not timed: it has only part of the second row's work, because
clients and a quorum's catch-up wait for reads.

- Merges and checkpoints take the store's lock. Beside other busy programs, a low priority makes the loop wait for them, as [an earlier attempt](rack-return.md#options) suggests. They keep their priority.
- A value of 10 leaves a thread a tenth of a busy core, which is too little for a node's uploads beside a database.
- The short slice needs Linux 6.12, and changes no thread's share. In a second run on two cores it gained only 9%.

## Wrong guess

The first runs showed no effect of nice 10, and a large one of the short slice. The scenario runner already starts nodes at nice 10, and my call of `sched_setattr` had reset that value to 0.

## Cost

`small/slow-store-large-segments.toml` and `small/many-busy-timelines.toml` each failed once with this change, at a load average near 360 with their nodes at nice 10. In the second, records waited for 17 s.
Both passed with priority over that other load. The old build was not run under it, so the lower priority's share in those failures is unknown.
