# A clone with its original's address took its id

- **Found by** a model developer, by reading.
- **Symptom.** The clone registered a new generation, and the original exited as displaced.
- **Cause.** Its probe of the registered address reached only itself.
- **Fix.** It also asks up to five nodes whom they reach there (`Node.IdentifyPeer`), and is refused if that is another process with its id.
- **Cost.** One more round trip per registration, or 1.5 s while all five are frozen. Nodes of 0.4.0 do not answer.
- **Test.** `clone_with_the_address_of_the_original_is_refused`.
- **Remainder.** A clone that reaches the store but no node has the inputs of the first node to boot after a power loss, which must register:
  `known_issue_clone_with_the_address_of_the_original_takes_its_id_if_it_reaches_no_node`. Only the original's next write counter
  would tell them apart, which would delay that first node by over a minute.
