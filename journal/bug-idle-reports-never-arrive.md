# Beyond 16,384 simultaneous subscriptions, reports of idle timelines never arrive

**Found by** a model tester of the catalog.

**Symptom.** Six `Watch` calls of 10,000 hibernating timelines each lacked a quarter of their reports after 45 s, without an error.

**Cause.** `Answers::add_queries` drops the queries beyond `MAX_QUERY_COUNT`, and the broker sends each query once per session.

**Open.** Queries need flow control, or the broker must repeat one whose subscription has no report.

**Test.** `known_issue_queries_beyond_16384_at_once_never_reach_a_node`.
