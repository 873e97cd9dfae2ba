# The loss of every disk made revoked keys valid again

**Found by.** A model tester of the operator's tools.

**Symptom.** After the documented recovery, a revoked administrator's key read the log, and the health was `ok`.

**Cause.** Only the processes' memory and the log nodes' disks had the list.

**Fix.** Each log node merges its list with `revocations/` in the store, at its start and after each change. An empty disk, which needs the store anyway, loads and saves that list before it serves any call. One object for each key keeps the set a union, without a version or a format level.

**Cost.** With TLS, one listing per start and change, and up to one PUT per key and log node. The command still needs no store, so a key is only on the disks until a log node reaches the store.

**Test.** `revocation_outlasts_the_loss_of_every_disk`
