# In a DNS outage, one log node's crash stops a gateway that has a quorum

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** Every call fails with "the gateway reaches no log node", while its sessions with both survivors are open.

**Cause.** The gateway probes one node. After a miss it needs new connections, and the working sessions count for nothing.

**Fix.** Two changes, of which either passes the case.

- A lookup that fails, or takes over 250 ms, returns the name's last addresses. That also lets every role reconnect to a restarted peer during the outage. An answer that the name does not exist discards them.
  The standard library hides that difference, so lookups use the crate `dns-lookup`.
- After a miss, the gateway also probes the two channels of its rack probes, which are open already. That covers the other obstacles to new connections, such as a full connection tracking table or a long round trip.

**Rejected.** Counting messages of log sessions as contact would reach into every writer and reader, and an idle gateway has none.

**Cost.** While lookups take over 250 ms, the first attempt after a change of address goes to the old one. The client library has one more package.

**Tests.** `one_crash_isolates_no_gateway_during_a_name_service_outage`, `open_channel_proves_contact_while_no_new_connection_opens` and `last_addresses_outlast_an_outage_but_not_a_denial`.
