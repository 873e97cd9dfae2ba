# Bulk appends

## Problem

Bulk appends on one log node should reach 60% of its disk's sequential bandwidth. The disk thread copied, checksummed
and wrote 4 MiB at a time, and created a file every 16 MiB, so the disk was idle between its writes.

`walbroker bench log --peer-directory /dev/shm` times 256 KiB appends until the one node on the disk has synced them
all. The reference is the higher of two passes of 16 MiB direct writes with one final sync, before and after.

## Roofline

The node writes each byte once, plus 0.1% of checksums. It also uploads a third of the segments, which it reads back
from the same disk. If a read costs as much as a write, the limit is 75% of the disk's bandwidth.

The node uses 1.5 to 2.4 core-seconds per GiB over all its threads. In a profile, its event loop spent 12% of the
samples in `recvfrom`, 9% in copies and 2% in page faults. The disk thread spent 8% in `pwrite`, and 15% in work that
left the disk idle: copies 6%, file creation 5% and checksums 4%.

## Changes

Variants ran alternately, three times each, on 32-core virtual machines. Each row adds to the one above it.

**Disk of 760 to 1,040 MiB/s**, development profile, other work at a load average of about 16, `--size 1536MiB`:

| Change | MiB/s | Share of the disk | Kept |
|---|---|---|---|
| Before | 480, 442, 535 | 53%, 44%, 60% | |
| Four threads write a frame in parts of 2 MiB | 506, 550, 595 | 49%, 54%, 65% | Yes |
| Another thread creates the next two files meanwhile | 580, 617, 659 | 65%, 66%, 72% | Yes |
| Eight threads, four files, 64 MiB unsynced and higher `malloc` thresholds | 629, 647, 597 | 60%, 70%, 70% | No |

**Disk of 1,650 to 2,600 MiB/s**, release profile, a quiet machine, `--in-flight 128`:

| Change | MiB/s | Share of the disk | Kept |
|---|---|---|---|
| Before, one writer thread | 313, 632, 615 | 13%, 24%, 28% | |
| Four writer threads | 801, 749, 786 | 38%, 29%, 35% | The benchmark's default |
| Four threads write a frame | 932, 862, 812 | 43%, 42%, 38% | Yes |
| Higher `malloc` mapping and trim thresholds | 947, 924, 923 | 44%, 43%, 42% | No: within the range above |
| 64 MiB unsynced instead of 32, and 4 MiB writes | 1,009, 1,010, 927 | 53%, 52%, 36% | No: up to 60 MiB more memory |

So the target is met on the slower disk and was missed on the faster one. There, 32 MiB in flight probably limited the
writers; early file creation and the default of 96 MiB in flight were not measured on it.

Frames up to 2 MiB still take one system call and no thread. HTTP/2 frames were already 256 KiB, and the copies in the
transport were left alone.

## A slower machine is not a regression

At `49c760b`, small appends reached 448,000 to 476,000/s, against 654,000 to 724,000/s at an earlier commit on another
machine. In alternation on one busy machine, `abb6f35` made 382,000, 376,000 and 388,000/s, and `49c760b` 389,000, 386,000
and 396,000/s.

## The disk is the limit at 1,000 MiB/s

A trace of the frames showed the disk thread writing for 70% to 89% of the time, syncing for 6% to 17%, and idle for 5% to 12%. The event loop was
about half busy. Without admission control, frames grew from 13 to 50 MB, for 553 and 611 MiB/s against 409 and 564, and 100 MiB more. This disk shares its
bandwidth between reads and writes, so the target of 75% is the roofline itself, unless uploads read nothing back. A run of 3.5 s also averaged
up to a fifth less than its middle part.

The variants alternated on a disk of 700 to 1,750 MiB/s, which other work also used. The first four had 8 vCPUs for the node.

| Variant | MiB/s | Share of the disk | Peak MiB | Kept |
|---|---|---|---|---|
| Before | 560, 631, 567 | 55%, 55%, 36% | 137 | |
| A frame's parts copied outside the lock | 516, 555, 599 | 60%, 32%, 53% | 155 | Yes, with the [prefetching](log-store-cost.md#a-disk-of-1000-mibs). It gains nothing here. |
| Also 64 MiB of appends kept for their upload (`865f04e`) | 570, 753, 626 | 61%, 77%, 66% | 226 | No |
| That, with eight threads per frame | 548, 530, 566 | 59%, 49%, 53% | 236 | No |
| Large frames through the page cache, in another series | 450, 439, 504 → 568, 750, 509 | 48%, 45%, 57% → 49%, 81%, 44% | 154 | No |

The upload cache cut the reads from about 700 MB to 230 MB, but gained only 2% to 19%, for 85 MiB. A node beside a bulk writer already
uses 249 of its 320 MiB. Three earlier pairs on a starved machine were 4% to 28% slower with it.

The page cache costs 14% to 55% more processor time per byte, and ext4 copies buffered writes under the file's lock, which would probably limit a faster
disk. The target stays missed.
