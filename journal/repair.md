# Reboots, corrupt blocks and dead nodes

## The scan after a reboot

Every unverified open verified all live blocks. The `workload` benchmark of `walbroker-log-store` (development profile,
`--timelines 2000 --appends 65536 --append-size 64KiB --batch-size 64 --skewed-fraction 0`) leaves 4 GiB live. Runs
alternated on a shared, busy machine:

| `reboot_ms` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| With the scan | 2,751 | 3,363 | 3,489 |
| Without | 15 | 35 | 46 |

That open follows a checkpoint. Replaying the log adds 80 to 253 ms (`restart_ms`), whatever the size of the disk.

The scan proved nothing about a reboot. A power loss can tear only the frames that replay checks, and a node that keeps
running has the same undetected corruption. It now runs only with evidence of damage. A restored copy looks like a
reboot, so the scrubber's first pass runs at a file a second.

## Corrupt blocks

| Option | Result |
|---|---|
| Reopen the whole node unverified | As in 0.2.0. Every replica stops, and stays stopped beside a dead peer. Kept as the fallback |
| Truncate one replica and reconcile it alone | Unsafe without a new generation: the writer still counts an acknowledgement of bytes that only this replica had |
| A new log operation that overwrites a range | Changes the stored format |
| Fetch the committed bytes and relocate them like a merge | Chosen. No format change, and no acknowledgement is withdrawn |

## Dead nodes

| Question | Rejected | Chosen |
|---|---|---|
| Who coordinates | A lease in the catalog: a commit per renewal, for something that is safe without exclusivity | One candidate per rack, in turn. Each steps back when it sees a move that it did not propose |
| Operator commands | Recognizing them by a catalog flag, which an interrupted command leaves set | The same rule, so a command's rate is never exceeded and an interrupted one is finished |
| The dead node's state | `draining`, which must be undone on its return and cannot be told from an operator's | Unchanged |
| The clock | The exclusion's wall-clock time | Each process's monotonic clock. A restart of every candidate delays replacement by one timeout |
| More than a rack missing | Dead nodes in two racks, which is routine among 90 nodes | More missing nodes than the largest rack has |
