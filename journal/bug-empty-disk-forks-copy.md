# An empty disk registered on an outdated copy

- **Found by** a model developer, by reading.
- **Symptom.** In a bucket move, a log node with an empty disk committed its registration to a copy that its peers refused, which
  forked that copy's catalog.
- **Cause.** A start went on when no verifier answered. An empty disk also counted as trusted, so two of them confirmed each other.
- **Fix.** An empty disk is untrusted, and says so in its replies. Whatever its address or id, it registers only after a node with a
  history, or over three quarters of the log nodes, have found its counter. A disk with new store settings waits likewise at its
  registered address, because it may be older than the copy. Waiting nodes answer cross-checks, and take addresses from unverified batches.
- **Cost.** A new node does not start while all others are down. After the loss of every disk, with new addresses or at most three
  quarters of the nodes, one needs `--replace-generation`: those nodes see the same as beside an outdated copy. A node with its disk
  and a new address still registers after 5 s, or a fleet whose addresses all change could not start. A catalog with fewer than three
  log nodes is exempt, so that a cluster's first nodes can start in turn.
- **Tests.** `empty_disk_registers_only_once_a_log_node_answers`, `empty_disks_do_not_confirm_an_outdated_copy_to_each_other`,
  `empty_disk_with_a_new_address_or_id_waits_until_the_operator_vouches_for_the_store`,
  `rebooted_disk_that_predates_an_outdated_copy_does_not_register_on_it`. `empty_disk_starts_on_a_moved_store_beside_a_dead_node`
  shows that the wait ends.
- **Still open.** `known_issue_older_disk_with_a_new_address_registers_on_an_outdated_copy` shows the registration after 5 s. Waiting nodes
  could publish their addresses in the store instead. That needs a new kind of object, and was not tried.
