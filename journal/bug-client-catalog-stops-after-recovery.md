# A `--store` client stopped following the catalog after a bucket's recovery

- **Found by** a model tester of the operator's procedures.
- **Symptom.** `ingest --store` ran through a recovery. When its replicas later moved to new nodes, commits stopped with health "ok".
- **Cause.** The recovered chain forks from the batches that the client had applied, and the client repeated the same read forever.
- **Fix.** After a fork, a client reloads the catalog if a later batch is a recovery whose content reaches the client's version.
- **Cost.** A client on any other fork reads the batches after its version every 5 s.
- **Test.** `running_client_follows_a_recovered_chain_but_no_other_fork`.
- **Remainder.** [A client with a version that no recovering node had](bug-client-ahead-of-recovered-catalog.md) has its own fix.
