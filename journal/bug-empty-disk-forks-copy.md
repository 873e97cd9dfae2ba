# An empty disk registered on an outdated copy

- **Found by** a model developer, by reading.
- **Symptom.** In a bucket move, a log node with an empty disk committed its registration to a copy that its peers refused, which
  forked that copy's catalog.
- **Cause.** A start went on when no verifier answered, and an empty disk has no history.
- **Fix.** An empty disk at its node's registered address waits for a cross-check, as a page server does, and refreshes the
  verifiers' addresses meanwhile. Waiting nodes answer cross-checks, so a cold start does not deadlock.
- **Cost.** Such a node does not start alone. It could not have reconciled alone either.
- **Tests.** `empty_disk_registers_only_once_a_log_node_answers`, which also starts a fleet of empty disks.
- **Still open.** Two empty disks confirm each other, and one with a new address or id waits for at most 5 s. They see the same as
  the first nodes of a fleet that has lost every machine, which must start:
  `known_issue_empty_disks_confirm_an_outdated_copy_to_each_other`.
