# Credit named the slow consumers of other tenants

**Found by.** A model tester of the broker part, by reading.

**Symptom.** A writer that its own consumer slowed also learned the ids of other tenants' consumers, and when they were behind.

**Cause.** Every credit listed all slow consumers of the node.

**Fix.** A tenant's session gets only its own consumers and the fleet's page servers.

**Cost.** None.

**Test.** `credit_names_no_consumer_of_another_tenant`.
