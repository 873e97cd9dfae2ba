# Corruption that a start found raised no alert

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too.
- **Symptom.** A bit flipped in the log of a stopped node. The start repaired it from peers and logged that at INFO, and `WalbrokerDiskCorrupt` stayed silent.
- **Cause.** Only the corruption that ended a running incarnation was counted.
- **Fix.** A start counts a corrupt or missing file, and a log that ends before its marker, and logs a warning. A torn last frame does not count. Neither does
  damage that the marker has recorded, which was counted before or was such a frame. `increase` misses a counter that starts at 1, so the alert also
  uses the new `walbroker_log_node_last_corruption_timestamp_seconds`.
- **Cost.** Restoring a backup of the same generation without a reboot raises the alert too. After a reboot, a corrupt last frame equals a torn one, and raises none.
- **Tests.** `corruption_that_a_start_finds_is_counted`, `start_counts_corruption_but_no_reboot_or_empty_disk`, every power loss in the log store's tests, and `alerts-test.yml`.
