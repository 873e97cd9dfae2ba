# Corruption that a start found raised no alert

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too.
- **Symptom.** A node started on a corrupt log or manifest, and recovered from its peers. `WalbrokerDiskCorrupt` did not fire.
- **Cause.** `corruptions_total` counted only what ended a running incarnation.
- **Fix.** A start counts, and logs as a warning, a corrupt block or a log that ends before its marker. A torn last frame after a reboot does not count.
- **Test.** `corruption_that_a_start_finds_is_counted`.
