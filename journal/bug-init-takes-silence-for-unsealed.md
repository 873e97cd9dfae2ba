# `init` unfenced a primary while its replicas were unreachable

**Found by.** A model tester who reviewed the changes to the PostgreSQL commands, from the source.

**Symptom.** A fenced primary whose slot was dropped got a new timeline, and could confirm commits again.

**Cause.** `has_seal_promise` returned false when no replica answered.

**Fix.** `init` uses `read_seal_promise`, which returns false only on the word of a verified quorum. The other callers in
`failover` and the link refuse or seal on false. `restore-wal` still skips its check for an outdated bucket then, because recovery
of an old timeline must not need a quorum of the newest.

**Cost.** `init` needs a quorum of each timeline with the server's system identifier, timeline number and tenant, or
`--independent`.

**Test.** `postgres::initialization::init_refuses_a_fenced_primary_while_the_replicas_are_unreachable`.
