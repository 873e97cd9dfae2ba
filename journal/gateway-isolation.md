# One tenant's latency beside another's load at a gateway

## Problem

The target is an append under 250 ms beside any one tenant's load. Testers had found single loads that broke it, such as [a backlog above a write rate](bug-limited-tenant-fills-writer-buffer.md).
The benchmark `gateway_tenants` tries eight kinds. Its gateway has two threads and so one writer, and its quiet tenant arrives after the load, with requests at fixed times.

## Results

The longest request in ms, before and after the fixes, in optimized builds without LTO. The machine was shared, with a load average above 100. The two loads of many timelines ran three times for 3 s,
alternately, and the table has the worst. The others ran once for 4 s.

| Load | Append of 200 B | Append of 1 MiB | Read | Opening |
|---|---|---|---|---|
| Over 500,000 small appends a second | 22; 57 | 22; 22 | 18; 19 | 23; 44 |
| 210 appends of 1 MiB a second | 40; 56 | 35; 49 | 28; 57 | 63; 69 |
| 4 KiB in flight on 24,000 timelines | 91; 81 | 70; 81 | 87; 73 | 162; 82 |
| 16 KiB on 7,000 timelines, above a write rate | 20; 20 | **8,152; 23** | 13; 15 | 25; 24 |
| 256 reads of 8 MiB | 38; 43 | 36; 28 | 117; 157 | 37; 41 |
| 4,000 subscriptions of a busy timeline | 133; 170 | 112; 98 | 131; 171 | 132; 202 |
| 7,000 openings a second | 70; 41 | 60; 31 | 34; 27 | 87; 49 |
| 10,000 unknown ids a second | 25; 25 | 35; 34 | 13; 33 | 42; 30 |

## The smaller buffer first cost a quarter of the throughput

With a third of the buffer reserved, thousands of the 24,000 timelines wait for it, and each commit made all of them try again. Each tenant's blocked timelines now form a queue, and a commit stops at the first that stays blocked.

| Variant | Appends a second on 24,000 timelines, three runs | Quiet tenant's median beside the limited one, ms |
|---|---|---|
| No reserve | 28,200, 24,800, 32,800 | 4 |
| Reserve, and all retry | 20,800, 23,600, 18,300 | 5 to 6 |
| **Reserve, and a queue** | 27,300, 29,300, 31,800 | 2 to 3 |

## What stands in the way

- Subscriptions come closest to the target. Each commit wakes all of a timeline's calls, in a runtime that knows no tenants. A tenant may have six times as many, which was not measured, and would probably miss it.
- A read still waits behind the other tenant's 32 MiB, for a median of 64 ms here. That grows on a slower link to the log nodes.
