# A log node accepts an `RLIMIT_AS` under which it aborts

**Found by** a model tester who followed public bug reports.

**Symptom.** On 32 cores, log nodes aborted under load with a limit of 2 GiB, and with an `RLIMIT_DATA` of 256 MiB. Version 0.5.0 worked with 1 GiB of address space.

**Cause.** `check_memory_limit` compares these limits with a resident size. Since the change to jemalloc, nothing limits glibc's arenas, each of which reserves 64 MiB.

**Fix.** Under either limit, glibc has one arena. The check asks for twice the resident size plus 2 GiB, and a page server's defaults follow from the same formula. The 2 GiB are mostly stacks: a slow disk can block 512 threads and
a slow directory store 256, of 2 MiB each. A smaller margin would work until that fault, and abort then.

**Cost.** A log node refuses a limit below 2.5 GiB, also one that has sufficed so far. Without these limits nothing changes.

**Test.** `node_refuses_a_limit_on_its_mappings_or_works_within_it`. A first test waited for the abort of an idle node at the least accepted limit, but in many runs that node did not exit within a minute.
