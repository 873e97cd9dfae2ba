# Gateways with one id and listen address were one entry at the broker

**Found by.** A model tester of the gateway.

**Symptom.** With the Helm chart's settings, `certs revoke` succeeded once any gateway had confirmed it, and another acknowledged appends of the revoked key.
`status` listed one gateway, and missed the death of the other.

**Cause.** The broker keyed its table by id and listen address, which is `0.0.0.0:7430` in every pod.

**Fix.** The key includes a random id of the process. A gateway reports its host's name in place of a wildcard address, so that an operator can tell the entries apart.
A silent entry ends if a process with its id has started after its last report.

**Cost.** After a crash and a restart, the old process is listed for up to 5 s more, and `certs revoke` waits for that long.

**Test.** `processes_with_one_id_and_address_are_separate_until_a_later_one_replaces_them` in `broker`.
