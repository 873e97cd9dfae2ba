# A page server's test object kept checkpoints from completing on a slow link

**Found by** an earlier model tester's case: 64 MiB of changes, and a link of 2 MB/s to the store. It failed 5 of 8 runs after the fix for [slow keys](bug-slow-keys-evict-page-servers.md), some with no checkpoint in 100 s.

**Cause.** While runs fail, the server writes an 8 MiB object to test other keys. That bypassed the transfer window, and halved the link for the one part in flight, so both timed out, and the test was repeated.
This is inferred from the sizes and the timeouts, and from the fix's effect.

**Fix.** The object waits for the window like a part. The case then passed 6 of 6 runs, in 76 to 81 s. One run of 0.6.0 took 70 s. The case of slow keys still evicts no server.

**Cost.** The test can wait for one part's timeout.

**Test.** `probe_waits_while_a_part_fills_the_window` in `remote-store`. The old function had no window, so this test was not run against it.
