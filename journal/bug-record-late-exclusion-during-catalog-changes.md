# During catalog changes, a dead rack's exclusion missed its 10 s

**Found by** a model tester (recorded histories). A regression from 0.4.0.

**Symptom.** With 120 ms per store request and continuous catalog changes, a rack died, and another rebooted 10.2 s later. Up to 107
timelines stopped until the dead rack returned.

**Cause.** The three of [the slow registration](bug-record-reboot-slow-during-catalog-changes.md). The refresh before an exclusion took a
median of 2.3 s and up to 5.6 s, and its commit over 3 s behind two losing committers. If a rack's nodes are found absent at
different moments, they are excluded in two rounds, 1 s apart, and each round pays both.

**Fix.** As there. Also, a node with a relayed catalog and a working store skips the refresh: its changes are fixed, and the committer
validates them. In simultaneous runs, timelines stopped after 2 of 8 reboots before, 2 of 8 with the faster refresh alone, and 0 of 12 with
every fix. With all but the skipped refresh, an earlier run had 2 of 12.

**Cost.** A node that has not yet seen another's exclusion proposes it again, and gets a conflict.

**Tests.** Those of the slow registration, and `admission_needs_no_refresh_of_a_relayed_catalog`. Exclusions and admissions share that code.
