# Deliberate faults

## Problem

A passing check shows nothing unless it can fail. Each fault below was applied alone to `5d09821`, and
never committed. Without a fault, all three layers passed.

- **Simulation:** `cargo test -p walbroker-simulation`. Cells give the failing seeds of 1,000.
- **Real processes:** one run each of six small scenarios: `mixed`, `node-replacement`, `power-loss`,
  `rack-bounce`, `source-loss` and `stuck-node`. The other scenarios and end-to-end tests were not run.
- **Model check:** `cargo test -p walbroker-core --test model`. The models use `rules`, `history` and
  `membership`. "Out of scope" means that the layer does not execute the changed code.

## Results

| Fault | Changed in | Simulation | Real processes | Model check |
|---|---|---|---|---|
| Trim to the commit LSN | `compute_trim_lsn` | 951 | all six: `early_trim` | caught |
| Skip the upload lease's epoch check | `grant_lease` | **missed**, now 1 | **missed** | caught |
| Skip the streaming lease's epoch check | `handle_subscribe` | 2 | **missed** | out of scope |
| Trust a 409 | `create_object_with_attributes` | out of scope | `mixed`, `stuck-node`: `segment_missing` | out of scope |
| Vote on a wiped disk | `LogNode::recover` | 5, now 434 | `mixed`: `alarm` | out of scope |
| Stream uncommitted bytes | `get_readable_lsn` | 935 | `mixed`, `node-replacement`: `wrong_bytes` | out of scope |
| Acknowledge before fsync | `acknowledge_log` | 983 | `power-loss`: `record_lost` | out of scope |
| Reconcile with one peer | `has_enough_answers` | 13 | **missed** | caught |
| Rank a log by its newest term before it holds that term's adopted log | `TermHistory::get_position` | 7 | `mixed`: `append_failed` | caught |
| Count replies from a replaced disk | `is_link_current`, `raise_generation` | 8 | **missed** | out of scope |
| Ignore the new members in a joint quorum | `get_quorum_value` | 127 | **missed** | caught |
| Accept stream data of a lower term | the consumer's `handle_data` | 1 | **missed** | out of scope |

## What followed

Every fault was caught by at least one layer, and no layer caught all. The real processes missed the six
faults that need a narrow race. They alone saw the one in a driver.

The simulation judged only outcomes at first. Quorums and lease timers hid the skipped epoch check, and most
votes from a wiped disk. It now also checks each replica's own votes and grants (`21c0b22`), which gives the
figures after "now". Three faults still fail only one or two of the 1,000 seeds, so a change in timing could
hide them from the fixed set.

## Faults that survived 0.3.0

Six deliberate faults passed the simulation, the models and the unit tests. Each needs an order of events that random schedules
almost never produce, and lies in `log_node`, which the models do not run. None of the checks was redundant. `log_node::tests` now
scripts those orders on three nodes with held syncs and catalogs. With each fault planted alone, exactly the test in its row failed
among the log node's tests.

| Fault | Test |
|---|---|
| A takeover skips the promises | `takeover_includes_the_term_and_lease_promises_of_the_partner` |
| A reply precedes durable metadata | `reply_to_a_new_disk_waits_until_its_generation_is_durable` |
| `PeerStatus` precedes durable metadata | `status_confirms_a_return_only_once_its_generation_is_durable` |
| Clients are not told of an exclusion | `client_learns_of_an_exclusion_before_the_next_acknowledgement` |
| Commit inference ignores admission | `log_of_an_excluded_node_proves_no_commit` |
| `inherit_exclusion` lacks its check | `only_a_timeline_created_during_an_exclusion_starts_with_its_takeover` |

At `6dd0bb8`, these six and eleven other faults in exclusions, commits, claims and syncs were planted again, one at a time. Unit tests
caught eleven, the simulation's directed tests four, and the models two.
