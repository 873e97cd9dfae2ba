# Eight mismatches with S3, Kubernetes and the name service

**Found by.** A model tester of the contracts with those services, mostly by reading.

| | Mismatch | Outcome | Test |
|---|---|---|---|
| 1 | A directory bucket worked only with the undocumented `AWS_S3_EXPRESS` | **Fixed.** Its suffix selects the zonal endpoint and sessions, unless an endpoint is set. Of the listings from a key, three need no order, and the fourth already avoids such buckets. No real bucket was available, and deployment.md says so. | `only_a_directory_bucket_of_aws_needs_its_zonal_endpoint` |
| 2 | No document mentioned S3's request limits | **Documented.** In the tester's throttled run nothing was lost, and complete segments took at most 6 s. No node knows the fleet's rate or the bucket's partitions, so `SlowDown` is the only signal, and the retry budget already follows it. | |
| 3 | A failed refresh failed requests whose credentials were still valid | **Fixed.** Both clients of a handle share one provider, which returns its last credentials if a refresh fails or takes over 2 s. Once they expire, requests show the store's error, and the log the provider's. It ran only against a mock provider. | `failed_or_slow_refresh_returns_the_last_credential` |
| 4 | A broker's `/rolloutz` waited for no node | **Fixed.** It waits for a session of every node, for at most 40 s. Beside a dead node, each broker's restart takes that long. | `broker_passes_the_rollout_probe_only_once_the_nodes_reach_it` |
| 5 | A name with several addresses failed if the first node was frozen | **Fixed with TLS,** which the chart always has. After 500 ms without a handshake, another attempt starts at the next address. **Open without TLS:** the frozen node's kernel completes the only handshake that the connector sees. | `frozen_address_delays_a_connection_only_until_the_next_attempt`, `known_issue_plaintext_connection_stays_at_a_frozen_address` |
| 6 | The chart listened only on IPv4 | **Fixed.** `listen` and `metrics_listen` in a role's `settings` replace its arguments. `[::]` is not the default, because it fails on a kernel without IPv6. | `check_chart_values` |
| 7 | The chart could not supply some files | **Fixed.** `revoked.txt` was already projected. Gateways mount an optional Secret for PostgreSQL, and their Service has the port of `pg_listen`. | `check_chart_values` |
| 8 | Lookups could fill the blocking pool | **Fixed.** Each name already had at most one lookup. That now has its own thread, and the store's lookups share it. | `abandoned_lookup_is_shared_until_it_ends_and_delays_no_other_name` |
