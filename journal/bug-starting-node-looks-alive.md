# Nodes that waited in their start looked alive

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a bucket move beside a dead log node, every page server waited in its start. No page was readable, and health was only `degraded`.
  Likewise `unverified_replicas`, on which a disk's replacement tells the operator to wait, was 0 while an empty disk started.
- **Cause.** A starting process answered the health probe, and so counted as `not_reporting`. Only the event loop set the gauge.
- **Fix.** The probe's answer has `is_starting`, and such a log node or page server counts as down. The gauge is 1 until the event loop has counted. There is no known cost.
- **Tests.** `page_server_that_waits_in_its_start_is_critical`, `empty_disk_counts_as_unverified_while_it_waits_in_its_start`.
