# A recovery reverted `set-consumer` if the restored chain was the longer one

**Found by.** A model tester of the operations manual.

**Symptom.** After two unrelated commits on a restored bucket, the recovery kept the consumers of the backup, and replicas trimmed past the real one.

**Cause.** The lengths of two forked chains decided every consumer.

**Fix.** For each timeline, the chain with the higher consumer version supplies the consumer, whichever supplies the membership.

**Cost.** None. The lengths still decide changes that version 0.4.0 has committed, which have no version, and drains and shard owners.
If both chains have changed one consumer, the higher version wins, which need not be the later change.
A change with a version also [wins over a later one of 0.4.0](bug-recovery-prefers-older-consumer.md).

**Test.** `consumer_changes_of_both_chains_survive_whichever_is_longer` in `core`.

**Known issue.** `known_issue_recovery_reverts_node_and_shard_changes_of_the_shorter_chain` in `core` shows the remainder, which was found by reading
`plan_recovery`: a drain, a shard assignment and a declared disk loss survive on the longer chain, and are reverted on the shorter one, whether that is
the restored or the lost one. It was not run on processes, and no fix was attempted. These entries have no version of their own.
