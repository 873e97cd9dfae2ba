# Log expired that a new consumer needed

**Found by** the [independent check of retention](retention-check.md).

**Cause.** A replica kept its durable LSN across `set-consumer`, and merged its peers' by maximum. That was harmless while trimmed log stayed readable.

| Option | Verdict |
|---|---|
| The consumer's version in each report and in the replica's metadata | Rejected on paper. Every broker row and hibernating record would pay for a rare change. |
| A second LSN for expiries alone | Rejected on paper. It needs the same rules of merging, and a stored field. |
| An automatic hold | Rejected. It would keep the log until someone noticed it. |
| **Reset the LSN, and take a peer's only from its state** | Chosen. A state already names its consumer and its catalog version. |

A peer's report through the broker names neither. For a timeline whose consumer has ever changed, a higher value there only causes a request for the peers' states.
Ignoring it would keep a replica awake that has missed the consumer's last report.

An expiry names the consumer's version, because a node that has missed a change and its reversal can hold the other consumer's LSN.
Release 0.5.0 inherits the LSN, so until `cluster upgrade` such a timeline takes no peer's value, and a start resets its own.

**Cost.** A new consumer now also holds back trimming from the start of the disk's log, as one after `--no-consumer` always has.

**Tests.** `tests/consumer_changes.rs` in `log-node-core`, and `new_consumer_keeps_the_log_that_the_previous_one_has_released`.
