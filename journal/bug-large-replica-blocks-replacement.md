# One replica that did not fit stopped the replacement of the others

- **Found by** a model tester of the real system under faults. Version 0.4.0 has the bug.
- **Symptom.** A dead node had one replica of 60 MiB and 20 of 1,000 bytes. 14 of the small ones never moved to an empty node with a budget of 64 MiB.
- **Cause.** A move that did not fit reserved all free space, and every plan had the same order. The size also counted checkpointed
  bytes, which the joining node can offload.
- **Fix.** Such a move reserves nothing. Later plans know its size and choose a node with that much space, or else measure it again after
  all other moves. Only bytes that cannot be trimmed or offloaded must fit. The blocker is `no_space`, and names the timeline.
- **Cost.** While a replica does not fit, each plan is computed twice. Such a replica may leave its neighbourhood.
- **Tests.** `oversized_replicas_block_no_others_and_move_once_they_fit`, `checkpointed_bytes_of_an_incomplete_segment_need_no_space`.
