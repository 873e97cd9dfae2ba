# Idle watches made a tenant's listings hang

- **Found by** a model tester of the clients and connectors.
- **Symptom.** After another tenant opened watches, a tenant with many idle ones got no listing, heartbeat or refusal.
- **Cause.** A share of the memory shrinks below what is already admitted, idle watches release nothing, and a large update waited for capacity.
- **Fix.** One update per tenant is always admitted.
- **Cost.** A tenant can exceed its share by that update, which holds only its own timelines.
- **Test.** `listing_is_answered_while_idle_watches_fill_the_callers_memory_share`.
