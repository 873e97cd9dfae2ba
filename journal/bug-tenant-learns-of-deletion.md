# A tenant learned that another's timeline was deleted

- **Found by** a model developer, by reading.
- **Symptom.** A lookup of another tenant's deleted id answered "deleted", and that of an unused id "does not exist".
- **Cause.** A tombstone had no tenant.
- **Fix.** A tombstone takes the tenant of the timeline that it replaces. Snapshots and caches store it in a new section. A gap in a
  PostgreSQL lineage is shown to the tenants of that lineage's live timelines.
- **Cost.** A few bytes per tombstone. One that comes from a snapshot or cache of 0.4.0 has no tenant, so its own tenant gets "does not
  exist", as for an archived one.
- **Tests.** `only_its_own_tenant_learns_that_a_named_timeline_was_deleted`, `tombstone_tenants_are_stored`.
