# A recovery reverted `set-consumer` if the restored chain was the longer one

**Found by.** A model tester of the operations manual.

**Symptom.** After two unrelated commits on a restored bucket, the recovery kept the consumers of the backup, and replicas trimmed past the real one.

**Cause.** The lengths of two forked chains decided every consumer.

**Fix.** For each timeline, the chain with the higher consumer version supplies the consumer, whichever supplies the membership.

**The same mistake** reverted a drain, a shard assignment and a declared disk loss of the shorter chain. It was found by reading `plan_recovery`, and not run
on processes. Nodes and shards now have change versions too. A declaration of the shorter chain is dropped if the other chain has a later admission or exclusion of that node.

**Cost.** One version for each changed node and shard. If both chains have changed one entry, the higher version wins, which need not be the later change.

**Tests.** `consumer_changes_of_both_chains_survive_whichever_is_longer`, `node_and_shard_changes_of_either_chain_survive_whichever_is_longer` and
`admission_on_the_longer_chain_ends_a_declaration_of_the_shorter_one` in `core`.

**Known issue.** The lengths still decide where [version 0.4.0 has recorded no version](bug-recovery-prefers-older-consumer.md):
`known_issue_recovery_reverts_changes_of_the_previous_release_on_the_shorter_chain`. No fix exists from what is stored. A short cache of 0.4.0 with a drained node
is the same whether the drain followed the backup, or preceded it and the restored chain has since ended the drain, and the store does not record where the backup ended.
