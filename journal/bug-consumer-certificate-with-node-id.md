# A consumer certificate with a node's id displaced that node at the broker

**Found by.** A model tester of the known bugs.

**Symptom.** The broker refused log node 1 while the consumer with id 1 and a high claim ran.

**Cause.** Sessions and report order were keyed by id alone.

**Fix.** A tenant replaces only its own sessions, and a node replaces any tenant's. A report of another role restarts the order of its id.

**Cost.** None.

**Test.** `tenant_with_the_id_of_a_node_neither_replaces_nor_hides_it` in `core`.
