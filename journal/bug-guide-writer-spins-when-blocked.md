# The guide's write loop spun on a blocked timeline

**Found by.** A model tester of the clients.

**Symptom.** `wait_for_commit` returned 18 million times in 15 s. After the fix: twice.

**Cause.** A retention limit ended each call at once until the next commit.

**Fix.** It ends only the call in which it starts to block. Later calls wait for the timeout, and then name it.

**Cost.** A call that starts on a blocked timeline reports it after the timeout.

**Test.** `log_client::timeouts::blocked_timelines_make_calls_wait_and_name_the_cause`.
