# In a DNS outage, one log node's crash stops a gateway that has a quorum

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** Every call fails with "the gateway reaches no log node", while its sessions with both survivors are open.

**Cause.** The gateway probes one node. After a miss it needs new connections, and the working sessions count for nothing.

**Open.** No fix has been tried. A message on any log session could count as contact.

**Test.** `known_issue_one_crash_isolates_a_gateway_during_a_name_service_outage`.
