# A warm restart exited while the store denied its write counter

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** During false 404s for `probes/counters/`, a restarted log node exited as on a restored bucket.
- **Cause.** The check only read. The two cases differ after a write: a restored store returns a new object, and false 404s deny it too.
- **Fix.** Before it believes a missing counter, a node writes and reads `probes/counters/NODE-probe`. If that is denied too, it serves
  suspended until the counter returns.
- **Cost.** One PUT and two GETs for each check that misses a counter. False 404s for old objects alone still equal a restore.
- **Test.** `warm_restart_is_suspended_only_while_the_store_denies_its_write_counter`.
