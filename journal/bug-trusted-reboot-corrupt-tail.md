# A trusted reboot accepted a destroyed end of the log

Found by a model tester of the log nodes.

**Symptom.** With `trust_disk_after_reboot`, 64 KiB of damage from the last frames on passed for the end of the log. The node voted without an acknowledged append, and the next writer replaced it.

**Cause.** Only a later frame or a fragment showed damage. A destroyed frame equals one that was never written.

**Fix.** With the flag, each batch also writes its sequence number to `log-end` before it is acknowledged. A log that ends earlier is damaged, and a disk without a valid record of its last boot is not trusted.

| Option | Verdict |
|---|---|
| Record the end when the log is terminated | Rejected on paper. It leaves the batches of the last 400 ms, and all those of a busy node, unprotected. |
| Trust only a log that has ended cleanly | Rejected on paper. A power loss would then never be trusted. |
| Write the record beside the frame | Rejected on paper. A record that is ahead would not prove damage, and more power losses would reconcile. |
| **Write it after the frame** | Built. A loss now needs a write that is undone, which is a rollback. |

**Cost.** With the flag only, a second synchronous write of 4 KiB in each batch. The flag must be set before the reboot. Version 0.6.0 ignores the file.

**Tests.** `trusted_reboots::`.
