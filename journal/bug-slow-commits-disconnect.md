# While commits advanced slowly, ingestion left a healthy primary every 4 s

**Found by.** A model tester of the PostgreSQL integration.

**Symptom.** Under a write limit, one transaction caused six disconnections in 30 s with `the server has sent nothing`, and listings showed `absent`.

**Cause.** Each status postpones the primary's keepalives, and only that of a stalled stream requested a reply.

**Fix.** A status with a new LSN requests a reply too, at most once a second. A condition on the lag would miss the last status, after which the primary is silent for 2 s more.

**Cost.** One keepalive message a second for a database that commits.

**Test.** `postgres::ingestion::status_requests_a_reply_while_commits_advance`.
