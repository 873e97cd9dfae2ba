# The allocator

It is [jemalloc](#jemalloc), except for page images. The sections before that one describe the earlier choice of glibc.

## Problem

The reference fleet keeps 32 cores 85% busy with a flat profile, and a node allocates for every batch. A log node must
also stay within 256 MiB, and its memory must be flat under churn.

| Commit | Change | State |
|---|---|---|
| `b08ef8f` | glibc, with `malloc_trim` every 10 s. Its arenas had kept the peak of every burst, so a log node's resident size was four times its heap and rising. | Kept: restored in `58c867b` |
| `8df64b6` | mimalloc 3, which requests transparent huge pages. The broker disables them. | Removed in `58c867b` |

## The first comparison found nothing

Debian's jemalloc 5.3 and mimalloc 2.0 were loaded with `LD_PRELOAD`, with their default settings. Three log nodes and two
page servers carried the reference load per node for 30 s. Each cell is the range of three runs on a shared machine.

| Allocator | Log node cores, sum | Log node peak MiB | Page server peak MiB | Log node peak MiB in bulk appends |
|---|---|---|---|---|
| glibc | 0.76 to 0.86 | 105 to 108 | 75 to 79 | 226 to 259 |
| jemalloc | 0.77 to 0.86 | 114 to 125 | 88 to 95 | 164 to 184 |
| mimalloc | 0.77 to 0.86 | 104 to 108 | 87 to 88 | 162 to 179 |

The conclusion, that the allocator does not matter, was right about allocation and missed the page size.

## Side by side

Six variants ran at the same time on 32 vCPUs, each as a tenth of the fleet: `scenarios/reference-fleet.toml` for 30 s with
9 log nodes in 3 racks, 5 page servers, 1 writer and a tenth of each class and of the reads. One release build of `680fd4c`
had a temporary switch for glibc, and `MIMALLOC_*` variables selected the rest. Cells list three rounds. Other work kept
the load average at 80 to 120, and in the second round the fleets were starved (commit p99 of 0.4 to 1.9 s), so
that its cores show the scheduler's shares and not the cost.

| Variant | Log node cores | Page server cores | Writer cores | Log node peak MiB | Page server peak MiB |
|---|---|---|---|---|---|
| glibc with `malloc_trim` | 1.51, 1.01, 1.26 | 0.54, 0.38, 0.48 | 0.46, 0.36, 0.43 | 84 to 92 | 82 to 83 |
| mimalloc, `ALLOW_THP=0` | 1.49, 1.03, 1.27 | 0.53, 0.37, 0.46 | 0.45, 0.31, 0.38 | 99 to 105 | 92 to 96 |
| **mimalloc on huge pages** | 1.38, 1.03, 1.18 | 0.47, 0.37, 0.41 | 0.42, 0.31, 0.36 | 151 to 155 | 111 to 112 |
| The same, `PURGE_DELAY=25` instead of 1,000 ms | 1.38, 1.00, 1.20 | 0.47, 0.36, 0.41 | 0.43, 0.30, 0.35 | 150 to 155 | 110 to 117 |
| That, and purging splits huge pages (`ALLOW_THP=1`) | 1.44, 1.02, 1.22 | 0.50, 0.36, 0.42 | 0.43, 0.31, 0.36 | 118 to 124 | 103 to 104 |
| Huge pages, `PURGE_DELAY=0` | 1.52, 1.02, 1.30 | 0.54, 0.36, 0.48 | 0.44, 0.33, 0.39 | 102 to 116 | 97 to 101 |

In the first and third rounds:

- **mimalloc alone** gains nothing on a log node and 2% to 3% on a page server.
- **Huge pages** save 7% on a log node and 10% to 11% on a page server, for about 50 MiB and 18 MiB.
- Together that is 6% to 8% and 12% to 14% against glibc, and 9% to 18% on the writer. The message of `8df64b6` claims 10% to
  17% for every role, from runs that were not recorded. On log nodes that was not reproduced.
- Earlier purging saves memory only by splitting the huge pages, and loses their gain in proportion.

## Full size

The whole fleet on an otherwise idle machine. These runs were not alternated.

| Variant | Runs | Log node cores | Page server cores | Log node peak MiB | Page server peak MiB |
|---|---|---|---|---|---|
| glibc, `abb6f35`, before the 7% costlier acknowledgement within a turn | 11 | 14 | 5.5 | 188 | |
| mimalloc, `ALLOW_THP=0`, `680fd4c` | 1 | 14.1 | 5.2 | 146 | 134 |
| **mimalloc on huge pages**, `680fd4c` | 7 | 13.8 to 14.1 | 5.0 to 5.3 | 159 to 183 | 159 to 207 |

Here huge pages show no gain, and the one run without them had the lower delivery p99 (19 against 23 ms). One run cannot
resolve 7%, and near saturation a node that saves time takes more turns with smaller batches.

## The soak

Both allocators [pass the 30-minute soak](disk-pressure.md#soak), whose limit applies to the mean over a role's processes. The
runs competed for the same cores, so their CPU time is not comparable.

| Variant | Mean log node MiB, minutes 4.5 to 9 | 13.5 to 17.5 | 22.5 to 29.5 | Peak MiB, with the final read-back |
|---|---|---|---|---|
| glibc with `malloc_trim` | 74 | 76 | 78 | 143 |
| **mimalloc on huge pages** | 166 | 176 | 188 | 265 |
| mimalloc, `ALLOW_THP=0`, 18 minutes | 106 | 114 | | 208 |
| mimalloc, `ALLOW_THP=1` and `PURGE_DELAY=25`, 18 minutes | 130 | 140 | | 213 |

This is mimalloc's cost. Its resident size is over twice glibc's and **had not levelled off**: it rose by about 1 MiB a minute,
and on the worst node from 175 to 218 MiB between the second and last quarters, which is 1.25 times. The same workload is nearly
flat on glibc, so the growth is the allocator's and not a leak. Turning huge pages off lowers the size, but not the slope. A soak of
several hours is needed to find the bound. The two short runs failed the limit on page server growth (1.32 and 1.31), because the
block cache fills during their second quarter.

Two more 30-minute soaks ran side by side, on a busy machine. Cells are the range over the six log nodes.

| Variant | MiB, minutes 5 to 7.5 | 27.5 to 30 | Growth | Peak MiB |
|---|---|---|---|---|
| glibc with `malloc_trim`, `58c867b` | 64 to 71 | 69 to 75 | 1.04 | 129 |
| mimalloc, `ALLOW_THP=0` and `PURGE_DELAY=0` | 68 to 76 | 81 to 84 | 1.10 | 115 |

## The broker

Three alternating runs on a quiet 32-vCPU machine. Cells are p99 in ms.

| Variant | Ten fleets, 10 s | 4,500,000 updates/s on one thread |
|---|---|---|
| mimalloc, small pages, immediate purging (its default in the broker) | 227, 186, 399 | 266, 270, 180 |
| mimalloc on huge pages | 92, 66, 75 | |
| glibc | 88, 177, 191 | 99, 40, 38 |
| glibc, `hugetlb=1` | 199, 250, 107 | |

The immediate purging that kept mimalloc under 200 MiB made it slower than glibc. `hugetlb=1` alone covered 8 of 168 MiB
at the reference load, because glibc does not apply it to the routing thread's arena. With `arena_max=1` it covers 95% of
the broker, which then [matches mimalloc on huge pages](broker-threads.md#the-published-runs). The same comparison on a
shared machine gave 0.4 to 3 s for every variant, and was discarded.

## Decision

mimalloc on huge pages was kept at first, as the cheapest in the side-by-side rounds. That was wrong. Flat memory is a
requirement and it failed to show it, while its 7% of CPU time did not appear at full size. Configured to stay small, it
has no speed advantage. glibc also needs no dependency and no `--huge-pages` flag.

## Segment buffers are mapped

Bulk appends took a log node to 350 MiB. glibc raises its mapping threshold to the size of a freed buffer, so uploads' 16 MiB buffers stayed
in the arenas of several threads. With fixed thresholds of 4 MiB for mapping and 32 MiB for trimming, set through the environment,
`bench log --size 1200MiB` peaked at 134, 135 and 131 MiB instead of 216, 194 and 204 MiB, in alternation on a busy machine. Appends per
core-second were 1,433 to 1,519 against 1,424 to 1,655. Throughput varied too much to compare. Log nodes now set both with `mallopt`.

## Free lists on the log node's event loop

On a fleet of 90 log nodes that had each received 500,000 replicas, `_int_malloc` was 22% and 32% of two nodes, and over half of their loops. On a fresh node it is 3% to 5%.
Two thirds of its samples walk the sorted lists of free chunks above 1 KiB, which a fragmented arena makes long and cold. No call site dominates: the largest has 0.7%.

| Option | The loop's allocator, as a share of a node of the slice | Kept |
|---|---|---|
| glibc | 6.2% to 6.8% | |
| An arena for receive buffers | 4.6% | No |
| jemalloc or mimalloc | [2 to 5 points less, and several times the page faults](log-node-capacity.md#each-change). They would replace the allocator of every role | No |
| **Free lists by size class on that thread, of at most 8 MiB, and emptied every second** | 1.4% in glibc and 1.9% in the lists | Yes |

These are single runs on a busy machine, and the node's total did not change measurably. The gain on a fragmented arena has not been measured.

## jemalloc

In the region, page servers with jemalloc preloaded took 1.16 cores against 1.70, and in the slice a log node's peak had risen from 650 to 880 MiB. The earlier comparisons had
a tenth of that load on each server. One release build of `0c40b1bf` selected the allocator by a variable. The machine had a load average of 100 to 190, and the runs had real-time priority.

| Allocator | `bench pages --rate 200MB --duration 15s`: cores | Delivery p99, ms | Peak MiB |
|---|---|---|---|
| glibc, with the free lists and `malloc_trim` | 4.06 | 110 | 3,303 |
| **jemalloc, 4 arenas and a decay of 1 s** | 3.27 | 61 | 3,613 |
| The same on huge pages | 3.47 | 74 | 3,595 |
| jemalloc, its default arenas and decay of 10 s | 3.10 | 108 | 3,681 |
| mimalloc 3 on small pages | 3.28 | 87 | 3,706 |

These are single runs. mimalloc was no faster, and had failed the soak, so only jemalloc went further:

| Load | glibc | jemalloc |
|---|---|---|
| `region-slice.toml`, side by side, one run: cores of the page servers; of the log nodes | 1.94; 2.77 | 1.79; 2.82 |
| Its peak MiB: page server; log node; broker; writer | 2,739; 816; 79; 266 | 2,848; 679; 77; 302 |
| `bench log --size 1200MiB`, two alternating runs: appends per core-second | 1,221, 1,301 | 1,228, 1,337 |
| Its peak MiB | 202, 195 | 228, 229 |
| `small/slow-store-large-segments.toml`: a log node's peak MiB | 226 | 219 |

**jemalloc alone broke a page server's stated need of 704 MiB.** The load has 20 databases that write 40 MB/s of whole pages, and no store for 20 s. From the third row on, the builds are those of the tests.

| Variant | Peak MiB |
|---|---|
| glibc | 670 |
| jemalloc; with one arena | 858; 819 |
| Changes and the cache count the allocator's size classes | 682, 754 |
| That, with two arenas; with a decay of 0.2 s | 705; 743 |
| That, with no decay | 591 |
| Page images from glibc, and a purge above `memory_limit` plus `cache_size` | 704, 711, 721 |
| That, without jemalloc's background thread, which delays the release of large buffers | 690, 697 |
| **That, with buffers from 2 MiB released at once** | 660, 660, 657, 669, 681 |

- jemalloc has four classes for each power of two, so a page of 8 KiB with its header takes 10 KiB. The pool's buffers had each been 8 bytes above a class, too.
  Counting the true sizes holds the bound, but a fifth fewer whole pages fit, which failed `stalled_checkpoints_pause_a_busy_timeline_and_not_the_quiet_ones`. mimalloc has the same classes.
  An image without its header would need a second encoding wherever a delta is read. So blocks of those 24 sizes go to glibc, whose heap then has one size and does not fragment.
- Even one second of freed memory is over 100 MiB. A thread therefore purges while the process is above its limit, as before. It now waits for a growth of a sixteenth instead of 8 MiB:
  a server of the region is always above that limit, because of its catalog, and had released and faulted in its free memory without pause.
- Without the background thread, the event loop makes those system calls itself. At 200 MB/s that took 3.89 cores with a p99 of 89 ms, against 3.62 and 43 ms, in one run each, of which the first was profiled.
  A node therefore starts that thread once it has 1 GiB. Such a page server's limits leave more slack than the 60 MiB that the thread costs, if it uses the same 85% of them. That was not measured.

The first two tables precede these changes. The free lists, the thresholds and the periodic `malloc_trim` are deleted. C libraries keep glibc's `malloc`. The build needs `make`. **No soak was run with jemalloc,** and the broker's advice on huge pages was not measured with it.

## A large process keeps its free pages

A log node of the slice had 10,000 page faults a second, and on the region's machines zeroing fresh pages was 7% of a node. It is always above its resident limit of 192 MiB. So it released all
free memory whenever it grew by a sixteenth over its lowest size, which each checkpoint's buffers exceed. Without jemalloc's thread, every free range of 2 MiB was released at once, too.

From 192 MiB above its limit, or from 1 GiB, a process now starts that thread, keeps free pages for 10 s, and purges only above the recent peak of its used memory plus a sixth. Smaller processes behave as before.

| One node of the slice, in separate runs on a shared machine | Page faults a second | Resident MiB | The old build in that run |
|---|---|---|---|
| Only a decay of 10 s | 11,500 | 414 | 11,500 and 399 |
| Also no purge, and no threshold for large buffers | 3,200 | 462 | 8,700 and 391 |
| The peak plus an eighth; plus a quarter | 5,800; 4,100 | 461; 452 | 10,100 and 391 |
| **The peak plus a sixth**, on two nodes | 3,700, 2,500 | 416, 447 | 10,600 and 401 |

The last three rows include [the reuse of buffers](log-node-overheads.md#each-change). The rule also applies to page servers, which these runs did not measure.
The slice with all its timelines, for 50 s with a zone paused for 10 s, peaked at 656 MiB, within its bound of 768. That run had a load average of 320, and a stall p99 of 262 ms.
