# One wrong digit deleted a streaming database and its backups

**Found by.** A model tester who followed the user's documents.

**Symptom.** `timeline delete --discard-predecessor` with the current timeline's id succeeded. So did the deletion of any held timeline.

**Cause.** Only a predecessor was guarded, and the flag was accepted for any timeline.

**Fix.** The command refuses the flag without a successor. It refuses a timeline with a hold, one whose PostgreSQL ancestor has a hold, the current timeline of a database
that gateways ingest, and one whose replicas report a stream. Each error names the remedy. The rule is in the command, not in the catalog: a tenant's confirmed deletion, and a
program that deletes through the API, must not be blocked by a tenant's hold. Silent replicas do not refuse, because a timeline that has lost its quorum must be deletable.

**Cost.** A script releases the holds and runs `postgres remove` first. Deleting a PostgreSQL timeline without a quorum waits for `--timeout`.

**Test.** `timeline_is_deleted_only_once_no_ingestion_or_backup_needs_it` in `postgres`, and `held_timeline_is_deleted_only_after_the_release`.
