# Waiting page reads take a server above its stated memory (open)

- **Found by** a model tester of a fix to `PageReader`, who measured 131 MiB for 16,000 reads.
- **Symptom.** In a development build, a server with a stated 129 MiB went from 30 to 176 MiB at its limit of 16,384 waiting reads.
- **Cause.** Each call held about 9 KiB. Only their number is limited, and the fixed 64 MiB of the stated memory cannot cover that.
- **Attempt.** A histogram of the heap showed 2.9 KiB for the handler's future. Boxing its store fetch left 1.2 KiB, and was kept: the peak is now
  148 to 160 MiB in six runs. A handler that dropped its request and held only a permit still peaked at 119 to 124 MiB in four, because the rest
  belongs to `tonic`, `axum`, `hyper` and the listener's layers. The stated 129 MiB include 48 for log in flight, so no smaller handler suffices.
- **Not tried.** A lower limit would break the promise of 16,384 reads. Taking the memory from `cache_size` would let one
  tenant's waiting reads evict the pages of all others, and would not help a server with a small cache.
- **Test.** `known_issue_waiting_reads_exceed_the_stated_memory_of_a_page_server`.
