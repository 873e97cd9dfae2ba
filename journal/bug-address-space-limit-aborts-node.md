# A log node accepts an `RLIMIT_AS` under which it aborts

**Found by** a model tester who followed public bug reports.

**Symptom.** On 32 cores, log nodes aborted under load with a limit of 2 GiB, and with an `RLIMIT_DATA` of 256 MiB. Version 0.5.0 worked with 1 GiB of address space.

**Cause.** `check_memory_limit` compares these limits with a resident size. Since the change to jemalloc, nothing limits glibc's arenas, each of which reserves 64 MiB.

**Open.** The arenas need a limit again, and the check a margin that depends on the thread count.

**Test.** `known_issue_node_accepts_an_address_space_limit_below_what_it_maps`. A first version waited for the abort of an idle node at the least accepted limit, but in many runs that node did not exit within a minute.
