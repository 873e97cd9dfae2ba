# A page reader opened hundreds of connections during a store outage

- **Found by** a model tester of the clients and connectors.
- **Symptom.** 300 failing reads opened about 90 connections to one server, against the documented three.
- **Cause.** Every `UNAVAILABLE` discarded the server's connections, also the server's own answer to a store error, and a late failure discarded their replacements.
- **Fix.** Only a transport error or a missing response discards them, and only once. It has no known cost.
- **Tests.** `reads_that_fail_in_the_store_keep_their_connection`, `late_failure_keeps_the_replacement_of_its_channel`.
