# `timeline delete --tenant` removed a policy and a limit without confirmation

**Found by.** A model tester of the catalog.

**Symptom.** For a tenant without timelines, the command asked nothing and printed "deleted 0 timelines". The tenant's next timeline fell under the cluster's policy.

**Cause.** The confirmation depended on the timelines alone.

**Fix.** The command asks whenever there is anything to remove. The prompt, the dry run and the result name the policy and the limit, and it removes only those that it has named.

**Cost.** None.

**Test.** `settings_of_a_tenant_without_timelines_are_deleted_only_when_confirmed`.
