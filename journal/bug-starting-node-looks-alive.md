# Nodes that waited in their start looked alive

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a bucket move beside a dead log node, every page server waited in its start. No page was readable, and health was only `degraded`.
  Likewise `unverified_replicas`, on which a disk's replacement tells the operator to wait, was 0 while an empty disk started.
- **Cause.** A starting process answered the health probe, and so counted as `not_reporting`. Only the event loop set the gauge.
- **Fix.** The probe's answer has `is_starting`, and such a log node or page server counts as down. The gauge is 1 until the event loop has counted. There is no known cost.
- **Second fix.** A model tester of the broker's new probes rebooted a fleet of 0.4.0 in a store outage. Those nodes answer without `is_starting`, so a new broker showed `unknown`
  where an old one showed `critical`. The broker's own probes now count such a node as down. Peers' and clients' probes treat it as before.
- **Tests.** `node_of_the_previous_release_passes_only_if_an_unknown_state_is_accepted`, `page_server_that_waits_in_its_start_is_critical`, `empty_disk_counts_as_unverified_while_it_waits_in_its_start`.
