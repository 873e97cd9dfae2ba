# Each timed-out read of a past page discarded its replay

**Found by** a model tester of recorded histories.

**Symptom.** With 16 KiB segments and 30 ms per GET, 12 of 12 reads of a branch's page timed out. The server replayed 103 MiB of a 15 MiB log.

**Cause.** `get_tail` aborted its task when the caller was dropped, so a replay that took longer than one read never reached the cache.

**Fix.** A replay that holds a permit runs to its end, and enters the cache. One that still waits for a permit is cancelled, so abandoned reads cannot build a queue. **Cost.** Up to four replays continue without a reader. A replay is no faster: it still reads two segments at a time.

**Test.** `replay_of_a_past_page_outlives_the_timeouts_of_its_reads`.
