# A repeated `init --name` moved the database to the pool `default`

**Found by.** A model tester of the user's commands.

**Symptom.** The command succeeded without `--pool`, and no gateway ingested the database any more.

**Cause.** The option had a default value, so its absence looked like a choice.

**Fix.** Without the option, the database keeps its pool. One without gateways, as after `postgres remove`, has no pool on record, and gets `default`.

**Cost.** None.

**Test.** `postgres::gateways::only_the_gateways_of_its_pool_ingest_a_database`.
