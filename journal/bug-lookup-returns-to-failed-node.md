# A lookup returned to the node that had just failed

- **Found by** a model tester of the object store.
- **Symptom.** With one node's store hanging, 3 to 7 of 20 lookups timed out beside two healthy nodes.
- **Cause.** The client chose its next node at random, from a list that had each seed twice.
- **Fix.** Each address is listed once, and failed nodes come last, in the order of their failures. It has no cost.
- **Test.** `each_address_is_listed_once_and_the_latest_failure_last`.
