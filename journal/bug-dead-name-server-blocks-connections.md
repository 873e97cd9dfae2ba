# With the first of two name servers dead, no gateway or broker connection opens

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** Each lookup takes 5 s. A restarted gateway refuses every call, and no node reaches a restarted broker.

**Cause.** Timeouts of 0.75 to 3 s include the lookup, each retry repeats it, and no address is cached.

A review also found that a timeout leaves its lookup running, so each dead peer holds about ten threads of the pool that reads the disk.

**Fix.** All connections to nodes, brokers and gateways share one lookup for each name. Its addresses stay valid for as long as it took. Sharing alone would not do: a lookup can end between two attempts.
With a fast name service, nothing is cached for more than milliseconds.

**Cost.** A lost query delays every new connection to that name until the resolver repeats it.

**Later.** A [fallback to the last addresses](bug-gateway-isolated-without-name-service.md) has replaced that period of validity, and [the store's client](bug-dead-name-server-stops-uploads.md) uses it too.

**Tests.** `gateway_connects_while_lookups_take_5_s` and `abandoned_lookup_is_shared_until_it_ends_and_delays_no_other_name`.
