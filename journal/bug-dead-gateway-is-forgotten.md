# The health forgets a dead gateway (open)

**Found by.** A review of the known bugs.

**Symptom.** `gateway_silent` ends after 10 minutes or the broker's restart, although the gateway is still dead. A live gateway that is cut off from the broker for 5 s
is also dropped if one with its id starts meanwhile, so `certs revoke` does not wait for it.

**Cause.** Nothing stores which gateways should run. The broker's table is soft state.

**Why it is open.** Without an expiry, every pod that was killed and not replaced would stay a finding for good. A fix needs gateways in the catalog, which is a new stored format and a new command.

**Test.** `known_issue_dead_gateway_is_forgotten` in `broker`.
