# With the first of two name servers dead, a restarted node never reaches S3

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** No upload succeeds, and the errors do not mention the name.

**Cause.** The store client's connect timeout of 5 s includes the lookup, and a cancelled lookup's result is discarded.

**Fix.** The store's HTTP clients, including those of credential providers, use [the nodes' resolver](bug-gateway-isolated-without-name-service.md). Only a name's first lookup then delays a connection by more than 250 ms.

That suffices for a node, which retries. A command such as `cluster init` sends each request once, so a request's timeout also excludes the first lookup of each host, for up to 11 s.

**Cost.** A process that starts while every name server is silent needs up to 11 s longer to give up on a request. `remote-store` now imports `proto`.

**Tests.** `store_is_reachable_while_lookups_take_5_s` and `timeout_starts_after_the_first_lookup_and_stays_bounded`.
