# The health forgot a dead gateway (partly open)

**Found by.** A review of the known bugs.

**Symptom.** `gateway_silent` ended after 10 minutes, so a fleet whose gateways were all dead became `ok`, and `certs revoke` stopped waiting for one that was only cut off.

**Cause.** The broker's entries expired, so that a killed pod would not stay a finding for good.

**Fix.** An entry expires only once another process with its id has outlived it by 10 minutes, or when the table is full. The pods of one deployment share an id, so theirs still expire.

**Cost.** A gateway that is killed and whose id is never used again stays a finding, and fails `certs revoke`, until it is started and stopped, or the brokers restart.

**Test.** `dead_gateway_stays_a_finding_until_one_with_its_id_outlives_it` in `broker`.

**Open.** The table is soft state, so a broker's restart still forgets a dead gateway. Storing it needs gateways in the catalog, which is a new stored format and a new command.
A silent gateway is also dropped once one with its id starts. A broker receives the same from a restarted gateway and from a new one beside one that is cut off, and the first must clear the finding.
`known_issue_silent_gateway_is_forgotten_once_one_with_its_id_starts` shows that.
