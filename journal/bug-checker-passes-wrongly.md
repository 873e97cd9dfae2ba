# `walbroker check` could pass a faulty run

**Found by.** A model that reviewed the checker.

**Symptom.** It passed evidence with a revoked third lease that delivers, with an event log that lacks its last trims, or with any
delay behind a bandwidth cap.

**Cause.** Epochs were compared only for each source, one trim proved a node's whole log, and every cap counted as an outage.

**Fix.** Three leases whose deliveries overlap are a `stale_epoch`. Each replica's final trim must be recorded, unless its node may
have crashed after the checkpoint that allowed it. A cap of at least 1 MB/s plus ten times the peak load excuses nothing.

**Cost.** An undeclared kill in an external run can now be reported as `incomplete_event_log`.

**Test.** The three tests of `checker::tests::incomplete_views` in `harness`.

**Open.** A tighter cap still counts as an outage, and events after a node's last trim can be missing unnoticed. Disk use is sampled,
so a short excess escapes: `known_issue_disk_use_between_two_samples_is_not_seen`. A file system of the budget's size for each node
would end that.
