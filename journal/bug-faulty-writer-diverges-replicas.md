# A faulty writer made the replicas diverge silently

**Found by** a model tester (known bugs), from the manual.

**Symptom.** A writer sent one replica other bytes for the same term and LSN. Reads depended on the replica, with health "ok".

**Cause.** Nothing compared content.

**Fix.** Each [acknowledgement to a peer](bug-false-commit-replaces-bytes.md) has a CRC-32C of the new bytes. A replica compares it with its own bytes, from memory or
the disk, and commits only what a quorum holds with its content. It fetches a range whose checksum it has missed. If a peer has committed other bytes, it overwrites its own, and
restores its later bytes in the same write. A first fix only compared whole terms at elections, and raised an alarm after both contents were served.

**Cost.** Up to three checksum passes over appended bytes. While no two reachable replicas agree, the timeline
delivers nothing and raises `segment_mismatch`: an absent replica may have committed either content. Three different contents need a disk's replacement and `timeline repair`.

**Second fix.** A replica that crashed within 0.5 s of an append still accepted its own content, because it had not yet stored that the bytes were uncompared.
Every metadata write now stores up to where they are compared, and a restart compares all later ones. An active replica writes its metadata at least every 5 s, which bounds that range.
It also does so at once for each compared segment. The first version did not, and two tests showed that `--recover-store` then skipped a killed node's last segments. It still leaves to the
running node a segment whose last append was uncompared at the crash.

**Its cost.** That write, and after a crash a fetch and two disk reads for each timeline with an append in those 5 s. Until then the replica acknowledges appends, but serves
no later byte. With 4,000 timelines of one append a second, in one run each of a debug build on a loaded machine, `small/power-loss` caught up in 1.6 s instead of 1.3, with a worst
stall of 0.6 s instead of 0.2, and `small/rack-bounce` in 1.2 s instead of 0.9. The reference fleet was not measured.

**Remainder.** [An empty or restored disk can copy the second content](bug-rebuild-commits-minority-content.md), if only its predecessor had committed the first.

**Three contents** stay open. In an attempt, the last member copied the first one's bytes once both peers differed from it. That ended the stop, but a checksum covers a range, and a peer
may already have committed a part of it with the old content. With contents that differ in overlapping parts, 17 of 120 seeds failed, 16 of them on a stream that contradicted a committed byte.
It was undone. A rule for single bytes would need both peers' bytes at once, and was not tried.

**Tests.** `replica_replaces_a_content_that_no_quorum_has`, `two_contents_beside_a_dead_replica_wait_for_it_with_an_alarm`, `uncompared_bytes_are_compared_after_a_restart`,
`second_content_is_not_served_after_a_crash_directly_behind_its_append`, `known_issue_second_content_is_served_after_a_disk_loss_beside_a_holder_in_an_older_term`,
`known_issue_three_contents_stop_delivery_until_a_disk_is_replaced`.
