# The live page showed wrong states for frozen processes

**Found by.** A model tester of the live page. The states below were seen again on 0.4.0, in Chromium.

**Symptom.** With its three log nodes frozen in turn, a timeline went from critical to unknown and degraded, and then named no replica.
With the page servers frozen, it said "receiving" for 30 s and stayed degraded, and the delivery lag then jumped. A resumed broker
showed every node as down.

**Cause.** The broker took an expired report for a replica that may vote, a stale report for the consumer's position, and its own pause
for the nodes' silence.

**Fix.** An unavailable rack accounts for a missing report, and page servers also tell the broker a watched timeline's members. A stale
consumer has no position, and its lag is marked as an upper bound. A timeline that nobody has described and no consumer reports is
unknown, and one whose page servers are all down inherits `no_page_server`. After a pause of over 2 s, the broker is rebuilding for 5
s, as after its start.

**Cost.** A newly opened timeline without a consumer is unknown until its replicas' next reports.

**Test.** `expired_reports_of_dead_nodes_do_not_restore_a_quorum` and `silent_consumer_has_no_known_position` in `core`; end-to-end
`timeline_without_any_page_server_is_critical_in_every_view` and `resumed_broker_does_not_count_its_pause_as_the_silence_of_nodes`; the
last browser test.

## Five more, in 0.6.0

| Symptom | Cause | Fix |
|---|---|---|
| A background tab kept the title "ok" through a lost quorum | It did not poll, to spare the broker its scans | It polls only the health, which the broker caches, and shows "unknown" once the browser freezes it |
| The totals fell as if drained when a timeline lost its replicas | The sums cover only reported timelines | They are marked as partial, from `incomplete_count` and the catalog's count. Hiding them would blank the plots for as long as one node is down. |
| A selection across two rows put the worst timeline seventh | No selected row was moved, even if two changed their order | The order wins, and the selection is then lost |
| A stale page showed "6 of 6" in full colour | Only the badges changed | The counts become "?", and the rest turns grey |
| Its notice had a JavaScript error, and no age | | It has the age, and only the broker's own error texts |

Each has a test in Chromium. Playwright keeps every page visible, so the test of the title overrides `document.hidden`.
