# A false commit replaced acknowledged bytes

**Found by** a model tester (known bugs). The manual stated a weaker form as a limit.

**Symptom.** A faulty writer announced the commit of bytes that one replica had. That replica missed the next election, kept them in place of a
correct writer's bytes, served them and uploaded them. Its peers then trimmed the acknowledged bytes.

**Cause.** A replica never truncated below its `commit_lsn`, which rests on the writer's word.

**Fix.** A commit is *confirmed* once a peer in the same term reports it too, or its bytes have left the disk. Only confirmed commits prune the history, are
uploaded, or count as matching a later one. The replica fetches the rest again, as it always did after a crash. A report of an older term counts only up to the next term's
start. A replica refuses a log that contradicts confirmed bytes, and raises `log_lost`: it may have their last copy. `timeline repair` lets it follow.

**Cost.** A replica that misses an election fetches about a second of log again, or more without a broker. Its `commit_lsn` can fall meanwhile. Its metadata has
two more optional fields. An upload waits for a peer's state, and beside a dead replica until the other has the segment.

**Second fix.** The misled replica still served the false bytes until it learned of the election. Each replica now acknowledges every sync to its peers
too, and commits an announced LSN only as far as a quorum has acknowledged it, by the writer's own rules for terms, generations and memberships. A peer's
state replaces a lost acknowledgement. No client changes. The simulation's checker no longer exempts a faulty writer's timeline from its quorum checks.

**Its cost.** Two more messages for each replica and sync. On `reference-fleet` for 20 s, on one machine with 32 vCPUs, in three runs before and after: the log nodes use
16.4 to 18.9 cores instead of 13.1 to 13.6. Commit p99 is 46 to 232 ms instead of 30 to 42, and delivery p99 12 to 32 ms instead of 9 to 10. In the worst run the host withheld processors.
There, `rack-loss` then had four late commits and a stall p99 of 1.9 s, and `rack-bounce` caught up in 48 s. Each sync now writes to at most 16 peers, which can delay
a delivery by up to 100 ms. In one run each, no promise is then broken, the stall p99 is 154 ms (19 before both changes), and the catch-up takes 6.9 s (2.8).
Two replicas must reach each other for a delivery, and not only for an election. After a lost acknowledgement, a replica's commit waits up to 0.5 s.

**Remainder.** Version 0.4.0 acknowledges only to the writer, so a replica believes the writer until all members of its timeline are upgraded.
No change to this release can end that. The writer can send its bytes and their false commit to the member of 0.4.0 alone, which serves them at once, even while it is cut from both peers.
It sends the same bytes and term as in a run in which a peer has acknowledged them. A consumer could only wait for a second replica, which those of 0.4.0 do not.

**Rejected.** Keeping more history only moves the limit to a higher number of missed elections.

**Tests.** `replica_that_misses_elections_discards_a_false_commit`, `falsely_committed_segment_is_not_uploaded_before_a_peer_has_it`,
`replica_keeps_confirmed_bytes_that_a_later_term_lacks`,
`false_commit_is_never_served`, `commit_is_delivered_through_a_replica_that_the_writer_cannot_reach`,
`known_issue_false_commit_is_served_beside_a_member_of_the_previous_release`.
