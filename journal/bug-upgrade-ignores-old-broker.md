# `cluster upgrade` passed beside a broker of 0.5.0

**Found by.** A model tester of the operator's tools.

**Symptom.** After the upgrade two log nodes failed, and the health was `degraded` although appends failed.

**Cause.** The command asked only the catalog's nodes. At format level 2 idle replicas hibernate, and the old broker ignores their summaries.

**Fix.** The command refuses if one of its `--broker` addresses answers as a broker of level 1. It may not know every broker, and one can be downgraded later.
So each node also reports `incomplete_view` while the cluster is above level 1 and one of its brokers does not know groups. The old broker shows and exports that finding.

**Cost.** None. A broker that does not answer does not block the upgrade. Brokers state no level, so both checks use a call or field that came with level 2.

**Test.** `previous_broker_blocks_the_upgrade_and_is_a_finding_after_it` in `end-to-end`.
