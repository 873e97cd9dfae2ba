# After a return without the store, a node read nothing from its peers

**Found by** a model tester, by reading. It was not reproduced on real processes.

**Symptom.** Block repair and reads of offloaded bytes from peers fail until the catalog has the node's return, which takes the store.

**Cause.** Their sessions stated the catalog's generation. That one is either excluded, so `PeerReader` opened none, or below the one that the peers have stored, so they ignored its requests.

**Fix.** They state the higher of that generation and the one of the event loop's sessions. **Cost.** None.

**Test.** `reader_follows_an_exclusion_and_a_return_that_the_catalog_lacks`.
