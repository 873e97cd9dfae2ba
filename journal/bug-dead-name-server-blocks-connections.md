# With the first of two name servers dead, no gateway or broker connection opens

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** Each lookup takes 5 s. A restarted gateway refuses every call, and no node reaches a restarted broker.

**Cause.** Timeouts of 0.75 to 3 s include the lookup, each retry repeats it, and no address is cached.

**Open.** No fix has been tried. One shared cache could let a lookup outlive its caller.

**Test.** `known_issue_gateway_never_connects_while_lookups_take_5_s`.
