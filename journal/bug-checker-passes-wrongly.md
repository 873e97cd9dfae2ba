# `walbroker check` could pass a faulty run

**Found by.** A model that reviewed the checker.

**Symptom.** It passed evidence with a revoked third lease that delivers, with an event log that lacks its last trims, with any
delay behind a bandwidth cap, or with an excess of the disk budget between two samples.

**Cause.** Epochs were compared only for each source, one trim proved a node's whole log, and every cap counted as an outage.

**Fix.** Three leases whose deliveries overlap are a `stale_epoch`. Each replica's final trim must be recorded, unless its node may
have crashed after the checkpoint that allowed it. A cap of at least 1 MB/s plus ten times the peak load excuses nothing. The log store keeps
the peak size of its files, and a node records each new peak above its budget in its event log, at its next tick.

**Cost.** An undeclared kill in an external run can now be reported as `incomplete_event_log`.

**Test.** The four tests of `checker::tests::incomplete_views` in `harness`, and end-to-end `peak_above_the_disk_budget_is_recorded`.

**Open.** A tighter cap still counts as an outage, and events after a node's last trim can be missing unnoticed.
