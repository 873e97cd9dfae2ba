# The allocator stays glibc's

A node allocates for every batch, so a faster allocator looked like a free gain. Debian's jemalloc 5.3 and mimalloc 2.0
were loaded into one release binary with `LD_PRELOAD`. Each cell is the range of three runs on a shared 32-core machine.

Reference load per node: 3 log nodes, 2 page servers, 6,634 timelines, 11,600 appends/s for 30 s. The three allocators
ran at the same time, at a load average above 50.

| Allocator | Log node cores, sum | Log node peak MiB | Page server peak MiB | Delivery p99 ms |
|---|---|---|---|---|
| glibc | 0.76 to 0.86 | 105 to 108 | 75 to 79 | 10 to 19 |
| jemalloc | 0.77 to 0.86 | 114 to 125 | 88 to 95 | 10 to 19 |
| mimalloc | 0.77 to 0.86 | 104 to 108 | 87 to 88 | 11 to 17 |

Bulk load: `walbroker timeline append` and `timeline read` of 512 MiB on a default `cluster up`, in alternation.

| Allocator | Append s | Read s | Log node CPU s, sum | Log node peak MiB |
|---|---|---|---|---|
| glibc | 3.07 to 3.17 | 0.67 to 0.73 | 5.0 to 6.7 | 226 to 259 |
| jemalloc | 2.71 to 3.12 | 0.58 to 0.65 | 6.0 to 6.6 | 164 to 184 |
| mimalloc | 3.02 to 3.54 | 0.56 to 0.63 | 5.7 to 5.9 | 162 to 179 |

The guess was wrong: neither saves CPU time, and both use more memory on a page server at the reference load. The cost
of glibc is about 70 MiB more peak memory under bulk appends, and reads that are about 15% slower. If that peak matters,
mimalloc is the one to try. These runs are too short to show fragmentation over hours.
