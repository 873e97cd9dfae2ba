# In a store outage, one tenant's unknown id keeps restarting a gateway's catalog watch

**Found by.** A model tester of limits, by reading.

**Symptom.** Each restart sends all of the gateway's timelines again, and other tenants' lookups wait for it and for a backoff of up to a second.

**Cause.** Only the store can confirm that a timeline is absent. When a node fails to read it, `answer_queries` ends the watch to try another node, although all of them fail alike.

**Fix.** A gateway keeps its watch, and asks up to four nodes in separate calls. It restarts once one of them reads the store or has a later version. Other clients have one user, and move at once as before.

**Cost.** Where only the watched node lacks the store, such a lookup takes one more read of it.

**Test.** `unknown_id_in_a_store_outage_does_not_restart_the_shared_watch`.
