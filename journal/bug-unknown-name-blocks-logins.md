# In a store outage, one unknown database name blocked every login by name at its gateway

**Found by.** A model tester of PostgreSQL and the clients.

**Symptom.** While one standby asked for a name that did not exist, those of healthy databases got "the catalog is unavailable".

**Cause.** Denying a name needs the store. That failure restarted the shared watch, whose first request merged all lookups, and failed as a whole again.

**Fix.** Any update after which the catalog has a name answers its lookups. A failed name restarts no shared watch, like a failed id.

**Cost.** None.

**Test.** `lookups_by_name_succeed_in_any_number_and_beside_an_unknown_one_in_a_store_outage`.
