# A crashed promotion from an empty timeline cannot be repeated (open)

- **Found by** a model tester of the PostgreSQL commands. 0.4.0 has it too.
- **Symptom.** `failover` says that the server was not promoted from the timeline. With `standby.signal`, the manual's remedy, the server does not
  start. No commit is lost.
- **Cause.** The standby was still on the parent's PostgreSQL timeline. It restarts as a primary there, and writes a checkpoint beyond the switch LSN.
- **Fix.** None, and no attempt: PostgreSQL writes that checkpoint without running a walbroker command, and cannot then follow the timeline.
  The manual now says to rebuild the server, and to use another standby.
- **Test.** `known_issue_crashed_promotion_from_an_empty_timeline_cannot_be_repeated` shows the refusal, but not the failed start.
