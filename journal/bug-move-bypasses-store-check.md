# A joining replica verified an empty log without the store check

- **Found by** a model tester who reviewed [the store check](bug-disk-loss-restarts-stored-timeline.md).
- **Symptom.** All three members lost their disks at the start of a move. Timelines with stored segments acknowledged an append at LSN 0.
- **Cause.** Only a damaged disk checked the store. The joining replica accepted three unverified answers, and its verified answer let the others skip their checks.
- **Fix.** A joining replica checks the store too, if its log is empty and no answer is verified.
- **Cost.** Such a move waits for the store or a verified member.
- **Test.** `joining_replica_checks_the_store_if_no_member_is_verified`.
