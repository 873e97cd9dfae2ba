# A node exits if it starts during consistent false 404s

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** While every GET is 404 and every listing empty for 3 s, a page server and an empty log node exit.
- **Cause.** A start that the store contradicts for a second ends with the cause.
- **Not fixed.** The run gets the same answers from the store, the broker and the peers as one with a mistyped prefix.
  That one must exit, so a longer wait only moves the threshold. Nothing is written or lost, and the next
  start succeeds.
- **Tests.** `known_issue_node_without_a_disk_exits_while_the_store_hides_the_whole_catalog`.
