# `walbroker load` exited when a catalog change timed out

**Found by.** A model, in the second independent check.

**Symptom.** A store outage during a load with churn ended the run.

**Cause.** The coordinator's client has a timeout of 1 s, and any error was final.

**Fix.** After a transient error, a churned creation or deletion is repeated until it succeeds, appears in the catalog, or the run's
deadline passes. At first `scenario run` retried too. A model tester noted that this eased every scenario with churn, so it does not.

**Cost.** None.

**Test.** End-to-end `load_repeats_a_catalog_change_that_timed_out`.
