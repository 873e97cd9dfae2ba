# Waiting page reads take a server above its stated memory (open)

- **Found by** a model tester of a fix to `PageReader`, who measured 131 MiB for 16,000 reads.
- **Symptom.** In a development build, a server with a stated 129 MiB went from 30 to 176 MiB at its limit of 16,384 waiting reads. It was measured once.
- **Cause.** Each call holds about 9 KiB. Only their number is limited, and the fixed 64 MiB of the stated memory cannot cover that.
- **Fix.** None, and no attempt in code. A lower limit would break the promise of 16,384 reads. Taking the memory from `cache_size` would let one
  tenant's waiting reads evict the pages of all others, and would not help a server with a small cache.
- **Test.** `known_issue_waiting_reads_exceed_the_stated_memory_of_a_page_server`.
