# A removed node's start raised a false `log_lost`

- **Found by** a model tester (record of clients' requests).
- **Symptom.** A writer reopened, and its announcement and one append reached one node. Both died. When that node started after its removal, the healthy timeline stopped with `log_lost`.
- **Cause.** The check took its peers' lower `writer_promise` for proof of an old disk. A vote for a reopening does not raise that promise.
- **Fix.** A lower promise counts only if it is another writer's followed opening, or none. A lower promised term still counts.
- **Cost.** An old disk that has forgotten only a reopening, and has since promised as high a term, shows only through the removed node's confirmed bytes.
- **Test.** `tail_of_a_removed_node_is_lost_only_if_its_peers_have_forgotten_its_writer`.
