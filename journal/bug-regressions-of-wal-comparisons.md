# Three regressions of the checks of standbys, backups and decoding

**Found by** a model tester of those fixes. Each case passed on 0.6.0.

| Symptom | Cause | Fix | Test in `postgres` |
|---|---|---|---|
| `record-backup` refused a valid, unmarked backup of a standby. | Replay overwrites `nextXid` in the control file's copy of the checkpoint. | That field is compared only for a primary's backup. | `unmarked_backup_of_a_standby_is_recorded_after_a_later_checkpoint` |
| A restarted former primary could never drain its logical slots. | Decoding lacked the exemption that reads have once the slot is dropped. | It passes on a server that has had no stream since its start, and has no slot of walbroker. | `restarted_primary_decodes_without_walbroker_once_its_slot_is_dropped` |
| With 100 ms store reads and 1 MiB segments, a failover took 28 s instead of 0.5. | The comparison read 256 segments one at a time. | It reads up to 32 segments or 64 MiB ahead, and took 2.3 s in one run. A deadline was rejected, because it would skip the comparison when the store is slow. | None: it is speed. |

**Cost.** An unreadable earlier segment still adds `--timeout` to a failover.
