# `status` counted no timeline for a gateway that ingests databases

**Found by.** The developers.

**Cause.** The count came from the gateway's writers, which ingestion does not use.

**Fix.** It includes the databases that the gateway streams, which are also the gauge `walbroker_gateway_ingested_databases`. Those of its pool that another gateway streams do not count.

**Cost.** None.

**Test.** `status_counts_a_database_only_for_the_gateway_that_ingests_it` in `end-to-end`.
