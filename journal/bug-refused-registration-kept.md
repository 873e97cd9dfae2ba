# A power loss kept a refused registration request

- **Found by** a model developer, by reading.
- **Symptom.** A new machine that lost power between the catalog's refusal and the withdrawal of its request no longer counted as empty,
  and was refused at every start.
- **Cause.** Any recorded request made the disk non-empty.
- **Fix.** A request for the registered generation at another address is known to be refused, and is ignored. It has no cost.
  For an older generation, an empty disk reads the chain back to that generation, and forgets a request that no batch has granted.
  That takes one GET per batch, only in this state.
- **Tests.** `only_a_successor_takes_the_id_of_a_silent_node`, `request_of_an_empty_disk_for_an_older_generation_counts_only_if_it_was_granted`.
