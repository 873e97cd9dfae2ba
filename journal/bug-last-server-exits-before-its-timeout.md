# The last page server exited during its peers' slow restarts

**Found by.** A model that collected the known bugs, by reading. The early exit was found while fixing it.

**Symptom.** All page servers get SIGTERM together, and the first ones restart slowly. The last one exits without a permit, and reads wait.
It did so after 15 s, although it may serve for 25 s.

**Cause.** A terminated server stopped waiting once all its peers were lost, which a silent peer is after 15 s.

**Fix.** A peer that was not lost at the SIGTERM gets the whole permit timeout of 22 s. The other 3 s are for the last checkpoints.

**Cost.** Stopping all page servers with SIGTERM takes 22 s instead of about 16 s. SIGINT still waits for no peer.

**Still open, and no fix exists.** If every restart takes over 25 s, two promises contradict each other. All processes that run at the
SIGTERM are gone 25 s later, and no successor can have started before the SIGTERM, so none serves yet, in any order of exits. Serving on
would break the 25 s bound, and would only last until the supervisor's SIGKILL after 30 s.

**Test.** `last_server_waits_for_a_restart_that_outlasts_the_eviction_timeout` and
`known_issue_server_gets_no_exit_permit_while_all_others_restart_slowly`.
