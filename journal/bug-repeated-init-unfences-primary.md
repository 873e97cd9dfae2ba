# A repeated `init` gave a fenced primary a new timeline

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** The old and the new primary both acknowledged commits.

**Cause.** On a server without a predecessor, `init` always generated a new lineage.

**Fix.** `init` first looks for the slots of the catalog's timelines for this server. It refuses a server that has one
([why also for an unsealed timeline](bug-init-adopts-original-for-clone.md)). It also refuses without a slot if a lineage of this database and tenant has sealed that timeline.

**Cost.** `--independent` is now required for a second timeline of one primary, and for a clone on an old PostgreSQL timeline of a
database that has failed over. `init` makes up to two queries for each lineage with its system identifier.

**Test.** `postgres::initialization::repeated_init_gives_a_fenced_primary_no_timeline`.
