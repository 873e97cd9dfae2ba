# Beyond 16,384 simultaneous subscriptions, reports of idle timelines never arrive

**Found by** a model tester of the catalog.

**Symptom.** Six `Watch` calls of 10,000 hibernating timelines each lacked a quarter of their reports after 45 s, without an error.

**Cause.** `Answers::add_queries` drops the queries beyond `MAX_QUERY_COUNT`, and the broker sends each query once per session.

**Fix.** The limit on the count served only clients that never take their queries. They now drop them after 60 s instead. A broker sends at most 64,000 a second, which bounds that queue too. All of the tester's
180,000 reports arrive. Acknowledging queries would have needed a protocol change.

**Cost.** A client that takes no queries holds 16 bytes for each of the last minute.

**Tests.** `every_query_of_a_burst_reaches_a_node_that_takes_them_late` and `queries_expire_at_a_client_that_takes_none`.
