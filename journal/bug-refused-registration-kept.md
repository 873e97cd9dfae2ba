# A power loss kept a refused registration request

- **Found by** a model developer, by reading.
- **Symptom.** A new machine that lost power between the catalog's refusal and the withdrawal of its request no longer counted as empty,
  and was refused at every start.
- **Cause.** Any recorded request made the disk non-empty.
- **Fix.** A request for the registered generation at another address is known to be refused, and is ignored. It has no cost.
- **Test.** `only_a_successor_takes_the_id_of_a_silent_node`.
- **Still open.** A request for an older generation. In one run it was refused. In another it was granted, the power failed, and the machine
  was replaced. The disk and the current catalog are equal in both, and the second must not take the id back. Reading the chain's history
  would decide it, and was not tried. The error names `--replace-generation`.
  Test: `known_issue_empty_disk_with_a_refused_request_for_an_older_generation_stays_refused`.
