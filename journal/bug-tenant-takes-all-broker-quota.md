# One tenant could take the broker quota of all tenants

**Found by.** A model tester of the broker part, by reading.

**Symptom.** After one consumer had registered high handles, another tenant's consumer could register nothing.

**Cause.** A session is rightly charged for every handle up to its highest, but the consumers' tenth of the quota had no limit for one tenant.

**Fix.** A tenant gets 7/8 of what the others leave, of sessions and of registrations, as a writer and as a consumer.

**Cost.** A single tenant gets 1,050,000 registrations and 359 sessions by default, instead of 1,200,000 and 410. Several tenants together can still use up the tenth.

**Test.** `high_handle_of_one_tenant_leaves_registrations_for_another`.
