# During a failover, a lookup denied the database's name

**Found by.** A model tester of the operator's tools.

**Symptom.** `restore-wal shop` exited with `database "shop" does not exist`, which shut a standby down just after the loss of its primary.

**Cause.** A lookup by name selected only the timeline that had the name then. The failover's commit removed the entry from that timeline, and the client read its catalog after that update.

**Fix.** The node's view follows a name that its client has asked for, so one batch removes the old entry and adds the new one. A node of 0.6.0 still has the race.

**Cost.** A watch holds one more id for each name.

**Test.** `view_follows_a_selected_name_to_its_next_timeline` in `catalog`.
