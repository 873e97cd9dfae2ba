# A writer certificate could seal a timeline

**Found by.** A model tester of the known bugs.

**Symptom.** `postgres fence` with the tenant's certificate ended the timeline permanently.

**Cause.** PostgreSQL timelines were exempt from the check.

**Fix.** Every seal needs `admin`, which `failover` needed already.

**Cost.** `postgres fence` needs another certificate, which is an upgrade step.

**Test.** `only_an_administrator_seals_a_postgres_timeline` in `core`.
