# `failover` on a promoted server sealed although the catalog refused writes

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** No server could commit.

**Cause.** The trial commit ran only for a standby.

**Fix.** The link runs it too, whenever the timeline is not yet sealed.

**Cost.** One catalog commit.

**Test.** `postgres::slots::failover_to_a_promoted_server_seals_nothing_without_catalog_writes`.
