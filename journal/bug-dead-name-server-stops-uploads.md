# With the first of two name servers dead, a restarted node never reaches S3

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** No upload succeeds, and the errors do not mention the name.

**Cause.** The store client's connect timeout of 5 s includes the lookup, and a cancelled lookup's result is discarded.

**Open.** No fix has been tried. The HTTP client could use the same cache as the nodes' connections.

**Test.** `known_issue_store_is_unreachable_while_lookups_take_5_s`.
