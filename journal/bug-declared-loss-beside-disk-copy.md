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

**Test.** `removed_node_reports_the_commits_that_a_recent_block_snapshot_lacks`.

## Copies of files are recognized (0.6.0)

**A second wrong proof.** "Everything but B's disk is equal" holds only for a snapshot of a block device. The test used `cp -a`, whose files have other inode
numbers and birth times.

| Option | Verdict |
|---|---|
| Fingerprint one static file | `rsync` leaves it in place. |
| Fingerprints in the manifest, and in a new kind of frame descriptor | 0.5.0 would read that frame as torn, so a rollback would lose acknowledged batches. |
| Extended attributes | `rsync` drops them by default, and their absence cannot be told from an earlier release. |
| The change time, as in the marker | `chown -R`, which Kubernetes runs on a volume, would make every disk of a fleet damaged. |
| **A separate file with its own fingerprint and that of the current log file, replaced as the log advances** | Chosen. Whatever undoes a write must recreate one of the two. |

The manifest needs no fingerprint: a restore that changes only it undoes no write, and one that brings back an earlier boot's is seen by the record's boot.
Without a record, as after 0.5.0, a manifest whose modification time precedes its birth time is a copy. The two are milliseconds apart in an original, so only
a clock that steps back just then causes a false alarm, which costs one verified start.

**Cost.** Two syncs on the checkpoint thread for each log file, or each 10 s of writes. A disk that was migrated by copying, with a reboot, recovers as a damaged one.

**What failed.** The first tests ran `cp` in a child process, which inherited the file locks of concurrent tests and failed 20 of them.

**Tests.** `log-store`'s `copies::`, and `copied_disk_waits_despite_a_declared_loss`. The tests of the write counter and of the removed node's alarm now erase
the fingerprints, to imitate a snapshot. That case stays in the fault model.
