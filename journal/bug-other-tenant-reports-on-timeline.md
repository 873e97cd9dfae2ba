# One tenant's consumers interfered with another tenant's timeline at the broker

**Found by.** A model tester of the broker part.

**Symptom.** Thirteen of them took all publisher slots, which stopped trimming. One could set the delivery lag to 0 in the views and
metrics.

**Cause.** Only the routes to replicas compared tenants.

**Fix.** A publisher of another tenant than the replicas have registered is visible only to its own tenant, and loses its slot when one is
needed. It is not refused, which would reveal that the timeline exists.

**Cost.** None.

**Test.** `consumers_of_another_tenant_take_no_slot_and_appear_only_in_their_own_views` in `core`.
