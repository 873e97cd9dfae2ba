# Without birth times, a restored directory was trusted

Found by a model tester of the log nodes.

**Symptom.** On ext4 with 128-byte inodes, a directory that `cp -a` had restored passed for the original. With `trust_disk_after_reboot` it voted, and an acknowledged append was replaced.

**Cause.** Without birth times only inode numbers are compared, and the record keeps returning to the same few numbers.

**Fix.** Such a disk is not trusted. It reconciles as without the flag, and the node logs the cause.

**Cost.** The flag has no effect on those file systems.

**Test.** `disk_without_birth_times_is_not_trusted`.
