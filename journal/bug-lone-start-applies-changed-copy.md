# A node that started alone deleted replicas on the word of a copy

- **Found by** a model developer, by reading. Reproduced with processes.
- **Symptom.** The store's name led to a copy in which a timeline was deleted. A node that had rebooted or lost its catalog cache, and
  that no peer answered, deleted the replica, and then refused the original bucket.
- **Cause.** A registration, and a load without a cache, apply unverified batches.
- **Fix.** If that catalog lacks one of the disk's replicas, the node waits for another log node to find its counter before the disk
  changes. Its cache is marked as unconfirmed meanwhile.
- **Cost.** Such a node serves no log, and is down for the broker, until a second one runs with the store. It is not ready
  meanwhile. Batches that delete nothing are still applied, so that the first node of a fleet starts. The disk then keeps its
  data, but refuses the original bucket.
- **Test.** `lone_node_applies_no_deletion_from_a_copy_with_the_name_of_its_store`.
- **Still open.** `known_issue_lone_node_that_registers_on_a_copy_refuses_the_original`. A copy that was made after a stop of all nodes
  has the same objects as the original, and no peer answers, so the node sees the same as the first one after a power loss. No code was
  tried: only a wait of every rebooted node for a second one would help, and two nodes on the copy would still confirm each other.
