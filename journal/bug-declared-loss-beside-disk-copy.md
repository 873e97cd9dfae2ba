# A declared loss beside an old disk shortened the log silently

**Found by** a model tester (known bugs), from the manual.

**Symptom.** A and B acknowledged bytes that C lacked. After a power loss, A booted on an old copy of its disk, and B was removed with `--declare-disk-lost`. Reads
returned the shorter log with health "ok", even after B had started again.

**The loss cannot be prevented.** A, C and the store are exactly as in a run in which the power failed when the copy was taken. In that run, going on is right.

**Fix of the silence.** A removed node that starts compares its disk with a quorum of each timeline. It has proof of a loss if their log lacks or has replaced a commit that
it has stored as confirmed, or if they know no opening as late as the one that it follows. It then raises `log_lost` on those replicas, and names the timelines in its error.

**Cost.** That start takes longer to fail. The second rule can raise a false alarm, if a writer and this node died together while only this node had heard of its
re-election. `timeline repair` clears it.

**Remainder.** An append writes no metadata, so bytes since the last metadata write of the same opening look like an uncommitted tail.
Nothing copies the bytes back.

**Test.** `known_issue_declared_loss_beside_an_old_disk_is_silent_until_the_removed_node_starts`, which also checks the alarm.
