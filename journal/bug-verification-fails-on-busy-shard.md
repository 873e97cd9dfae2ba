# `store verify` reports a lost checkpoint object on a healthy, busy shard

- **Found by** a model tester of the operator's tools, with 130 MB, a checkpoint each second and 15 MB/s to the store.
- **Cause.** Each of three attempts read the large oldest run first, and a merge deleted the newest ones meanwhile.
- **Fix.** The check reads the newest run first. After a missing object it loads the latest manifest, fails if that still names the run, and otherwise reads only the new runs.
- **Cost.** It does not end while merges replace a run faster than it reads it.
- **Test.** `verification_follows_a_merge_but_fails_for_a_run_that_is_still_named`.
