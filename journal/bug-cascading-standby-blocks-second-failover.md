# The standby of an unlinked server could be neither promoted nor restarted

**Found by.** A model tester of the operator's tools.

**Symptom.** `restore-wal` waited for its whole timeout, a day, and PostgreSQL waited for it.

**Cause.** The standby had learned of a timeline whose link never came.

**Fix.** For a server with `standby.signal`, an unknown timeline after a sealed one is a miss at once: it has no acknowledged WAL,
and a standby retries. `failover` accepts a standby on such a timeline once the predecessor is sealed.

**Cost.** Such a standby replays the WAL of its upstream before the link.

**Test.** `postgres::unlinked::failover_to_the_standby_of_an_unlinked_server_fences_that_server`.
