# A node could register with an external consumer's id

- **Found by** a model tester, by reading.
- **Symptom.** The catalog accepted the registration, so two processes had the identity that may stream and release the timeline.
- **Cause.** Only the creation of a timeline and the change of its consumer compared the two kinds of id.
- **Fix.** A new node's id must not be a live timeline's external consumer, nor the value that means "no consumer".
- **Cost.** A scan of the timelines at a node's first registration.
- **Test.** `new_node_cannot_take_the_id_of_an_external_consumer`.
