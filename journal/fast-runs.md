# Fast timelines have runs of their own

## Problem

Beyond the 2.1 of the log and its checkpoints, an aged node of the region wrote 0.5 bytes for each appended one in merges and reclamation. The quiet timelines, which make merges necessary, append only 0.24.
They have nine tenths of the extents, but share their files with timelines whose bytes are trimmed within minutes, and a merge copies whole files.

## Options

A model of the files and extents with the store's policy, for 840 s of the slice's load on a budget of 22 GiB. It reproduces the benchmark's 0.5. Cells are copies per appended byte, and the peak of extents in millions.

| Variant | The slice | 30,000 timelines of 2 records/s | One Zipf class | The slice for 1,500 s on 200 GiB |
|---|---|---|---|---|
| One run (before) | 0.54; 1.2 | 0.67; 1.1 | 0.53; 1.4 | 0.61; 1.4 |
| One run, and merges of 16 runs instead of 48 | 0.43; 1.5 | | | |
| Fast from 1.5 KB/s | 0.29; 1.3 | | | 0.43; 2.1 |
| Fast if 2 of the last 4 extents have 2 KB | 0.31; 1.4 | | | 0.43; 2.6 |
| A timeline changes its kind after 5 extents above or below 1 KB, and merges mix the kinds | 0.29; 1.3 | 0.67; 1.9 | 0.30; 1.4 | 0.46; 1.5 |
| That, and fast runs are never merged for their age | 0.29; 1.5 | 0.65; 1.9 | 0.23; 1.4 | 0.37; 2.0 |
| **That rule, and the kinds are merged apart in tiers 0 and 1** | 0.30; 1.3 | 0.61; 1.5 | 0.29; 1.3 | 0.43; 1.7 |

[Two earlier attempts](log-store-traffic.md) gained nothing. They chose by one extent's length, or by presence in 5 of 8 checkpoints. A quiet timeline then probably changed its kind often, and a merge joins only adjacent extents.
The rule now has hysteresis. It needs no state for a timeline, because the file of its last extent has its kind. The kind is the highest bit of the run's number, which earlier releases only compare, so no format level is needed.

The store's benchmark with `--seconds 600 --disk-budget 16GiB --idle-timelines 10000` on tmpfs, side by side on a saturated machine, once:

| | Written | Read by system calls | Cores | Peak MiB |
|---|---|---|---|---|
| Before | 2.54 | 1.14 | 0.35 | 324 |
| After | 2.38 | 0.98 | 0.36 | 327 |

**What it costs.** A checkpoint writes one more file. With a large budget, or with many timelines near the threshold, the index has up to 0.4 million more extents, or 11 MB.

**What remains.** The log and the checkpoint write 2.1 by themselves, so the target of 2 is missed even without a read.
