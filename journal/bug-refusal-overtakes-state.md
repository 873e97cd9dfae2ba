# A refusal overtook a state

**Found by** a model tester (clients), from reading. A scripted schedule confirmed the order of the replies.

**Symptom and cause.** A reader matches the replies to `get_state` by their order. A state waited for the replica's sync, but the refusal of a later request did
not. The later call then got a state from before its start, so `get_commit_lsn` could miss an acknowledgement.

**Fix.** The log node holds such a refusal until the replica's writes are durable. That also covers older clients and those in other languages.

**Cost.** The refusal can take a sync longer.

**Test.** `refusal_does_not_overtake_a_state_that_waits_for_a_sync`.
