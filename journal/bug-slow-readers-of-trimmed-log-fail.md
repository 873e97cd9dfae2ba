# Slow readers of trimmed log exceed the pipelining limit, and fail

**Status.** Open. No fix was tried.

**Found by** a model tester (review of the last fixes).

**Symptom.** 12 `timeline read` processes share 10 Mbit/s, and read a trimmed range. If a store request takes 20, 50 or 300 ms, all fail with "the peer ended the session". None fails with untrimmed log, without the delay, or with 8 readers. No data is lost.

**Version 0.4.0** has the failure too: 11 of 12 reads fail. An interim fix, which counted partial output as progress, had reduced that to between 0 and 3. The pipelining limit that replaced it does not cover trimmed log.

**Cause (by reading).** `SessionBacklog` in `read_queue.rs` counts only active local reads, so `release_backlogs` drops the backlog of a session whose reads all wait for the store. `exempt_bytes` also exempts store reads from the limit. A session thus starts its whole window within one store round trip. The responses fill the account, and `check_stall` closes the sessions, which reconnect and repeat it.

**Untested lead.** Key the backlog by `(session, needs_store)`, and keep it while that key has active reads. Do not apply `exempt_bytes` to store reads.

**Test.** `known_issue_reads_of_trimmed_log_exceed_the_pipelining_limit` shows the admission. The first of 12 sessions starts 22 store reads and the others none, against 16 and one each for local reads. It does not cover the closing of the sessions, which `known_issue_full_account_ends_a_slow_reader` shows.
