# Where the time goes

The main job is the region: 90 log nodes and 45 page servers in three zones, 20 million timelines of which 1 million are active, 3 million
appends and 1.5 GB a second, and the silent loss of a zone. `scenarios/region-slice.toml` is a thirtieth of it.

## How the shares are measured

A sampler on each machine reads `/proc` once a second: each thread's user time (*computing*), its system time (*kernel*: mostly sockets, so *sending*),
and its time in the run queue. Ten times a second it reads the system call in which the thread is blocked, which divides the rest into *disk* and
*waiting for input*. The two methods can differ by a few percent, so rows need not add up to 100.

## The slice on one machine, at `b0e24406`

One run at real-time priority, on 32 cores and one disk that builds were also using (load average 100). Three nodes have no useful percentiles.
A bare round trip took 0.23 ms, and a bare 4 KiB write with its sync 1 ms (at most 9).

| Phase | Took | Limit | How the limit is counted | Event loop of a log node: computing / kernel / disk / input, % | Why the last were last |
|---|---|---|---|---|---|
| Creating 667,000 timelines | 5.7 s | 0.2 s | One store write, 160 ns and 64 synced bytes for each replica | 56 / 16 / 17 / 11 | Not traced |
| Steady load, 15 to 40 s | Commit p50 3.5 ms. Its p99 reaches 11 to 93 ms in each 2 s | 1.7 ms | A round trip, a sync and half of the generator's tick | 38 / 24 / 35 / 4 | The loop is 96% occupied |
| Steady load, 42 to 55 s | Commit p99 up to 3.1 s | 1.7 ms | | 30 / 10 / 6 / 57 | The disk: the write thread was blocked for 73% of the time, while merges and checkpoints ran and the disk read 406 MB/s. Builds shared it |
| A zone's loss | Stall p99 42 ms, at most 49 | 1 ms | A hop from the other source | 29 / 13 / 13 / 39 | Not traced |
| Its return after 20 s | 5.1 s | 0.7 s | 1.1 GB to a disk of 1.7 GB/s | 49 / 17 / 22 / 11 | Not traced |

Other threads of a log node took 0.42 cores in the steady load: `main` 0.16, checkpoints 0.10, blocking tasks 0.10. A page server took 0.66 cores, 0.35 of them
on its main thread, and its memory grew throughout, to 2.6 GiB.

## Questions for separate machines

1. Does a zone's loss stay within 30 ms at p99 and 250 ms at most, after ten minutes, when each node has its own disk? On one machine the shared disk decides
   every tail. Nine log nodes and six page servers answer that.
2. Do the catalog, the broker, wake-ups and a zone's loss behave with 20 million timelines on 90 log nodes and 45 page servers? No machine holds those.
