# A declared loss beside an old disk shortened the log silently

**Found by** a model tester (known bugs), from the manual.

**Symptom.** A and B acknowledged bytes that C lacked. After a power loss, A booted on an old copy of its disk, and B was removed with `--declare-disk-lost`. Reads
returned the shorter log with health "ok", even after B had started again.

**A wrong proof.** The loss was held to be unavoidable, because A, C and the store are as in a run in which the power failed when the copy was taken.
But A writes a counter to the store once a minute, so the store differs.

**Fix of the loss.** Each counter object names the last counter that the disk has durably saved. A rebooted disk with a lower one is an old copy. It counts as damaged,
and waits for B despite the declaration. A failed save raises nothing, and a random sequence id separates the counters of other disks and of the time before a recovery.
That costs a directory sync a minute, and four GETs after a reboot. Beside an excluded node, a detected copy needs its partner's takeover, like any damaged disk.
The tests are `old_disk_that_the_write_counter_reveals_waits_despite_a_declared_loss` and `only_a_later_saved_counter_of_the_same_sequence_proves_an_old_disk`.

**Open.** The evidence appears with the second counter after the copy, so within two minutes of store access. One counter could be that of a write which the power loss
interrupted, so the two runs stay alike for a younger copy. A copy from 0.4.0 has no sequence id.

**Why a window remains.** Take one run in which A loses power when its disk holds D, and one in which D is copied, A and B acknowledge a record that C misses, and A boots on the copy.
Unless A or B has written to the store or to C between the copy and the power loss, everything but B's disk is equal. The declaration must resume the first run, so it resumes the second.
A more frequent counter only shortens that time. Closing it needs a third write before each acknowledgement, which would stop commits beside a dead node during a store outage.

**Fix of the silence.** A removed node that starts compares its disk with a quorum of each timeline. It has proof of a loss if their log lacks or has replaced a commit that
it has stored as confirmed, or if they know no opening as late as the one that it follows. It then raises `log_lost` on those replicas, and names the timelines in its error.

**Cost.** That start takes longer to fail. The second rule can raise a false alarm, if a writer and this node died together while only this node had heard of its
re-election. `timeline repair` clears it.

**Remainder.** An append writes no metadata, so bytes since the last metadata write of the same opening look like an uncommitted tail.
Nothing copies the bytes back.

**Test.** `known_issue_declared_loss_beside_an_old_disk_is_silent_until_the_removed_node_starts`, which also checks the alarm.
