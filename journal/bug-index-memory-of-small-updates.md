# Small updates of many pages took a page server above its stated memory

**Found by.** A model tester of the page part.

**Symptom.** 8,000,000 updates of 8 bytes took a server to 466 MiB, against a stated 306 MiB.

**Cause.** A run kept 16 bytes for each page, and a merge another 48 and a serialized copy. No limit counted them.

**Fix.** Page lists are packed in chunks of 1,024 as a part is built. Adjacent pages of one checkpoint take almost no space, and scattered ones 1 to 6 bytes
plus their distinct LSNs. A run above 131,072 pages stores them packed. What the lists take beyond 0.5% of the stored size comes out of `cache_size`.
The case now peaks at 227 MiB.

**Cost.** Large indexes shrink the cache. Release 0.4.0 reads a large new run as one without page lists, which costs it store requests.

**Still open.** The lists stay in memory, so beyond 7/8 of `cache_size` they exceed the formula. At 3 bytes for each page, counted twice for merges, that takes about
150,000 scattered small pages for each MiB of cache. A bound needs lists that are loaded on demand, and so asynchronous lookups in replay and merges. That was not attempted.

**Test.** `small_updates_of_many_pages_keep_small_indexes_through_a_merge_and_a_load`, `large_indexes_displace_cached_pages` and
`known_issue_indexes_larger_than_the_cache_exceed_the_stated_memory`.
