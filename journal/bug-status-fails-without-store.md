# `status --store` gave no diagnosis in a store outage

**Found by.** A model developer, while examining an excluded node that returns without the store.

**Symptom.** The command printed only the store's error, although the broker knew which nodes were down, excluded or without the
store. With `--nodes` it worked.

**Cause.** It read the catalog first.

**Fix.** After a transient error of the catalog, it prints the findings of the broker, with the error as a warning. It still fails
if no broker answers, hears a node or reports a problem, so a wrong client setting never gives `ok`.

**Cost.** That output has no node table, and its JSON has only `health`, `findings`, `problem_timelines` and `warning`. Without
the catalog the cluster's id is unknown, so the broker selects the cluster.

**Test.** `status_without_a_catalog_reports_the_diagnosis_of_the_broker`.
