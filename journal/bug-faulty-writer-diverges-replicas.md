# A faulty writer made the replicas diverge silently

**Found by** a model tester (known bugs), from the manual.

**Symptom.** A writer sent one replica other bytes for the same term and LSN. Reads depended on the replica, with health "ok".

**Cause.** Nothing compared content.

**Fix.** Each [acknowledgement to a peer](bug-false-commit-replaces-bytes.md) has a CRC-32C of the new bytes. A replica compares it with its own bytes, from memory or
the disk, and commits only what a quorum holds with its content. It fetches a range whose checksum it has missed. If a peer has committed other bytes, it overwrites its own, and
restores its later bytes in the same write. A first fix only compared whole terms at elections, and raised an alarm after both contents were served.

**Cost.** Up to three checksum passes over appended bytes, and a metadata write when bytes stay uncompared for a sweep. While no two reachable replicas agree, the timeline
delivers nothing and raises `segment_mismatch`: an absent replica may have committed either content. Three different contents need a disk's replacement.

**Remainder.** A replica accepts its own content in two cases, and the comparison of the stored segment raises the alarm later:

- It crashes within 0.5 s of the append, before it has stored that the bytes are uncompared. An append stores no commit LSN, so it would otherwise fetch most of its disk after each crash.
- [A restored disk copies it](bug-rebuild-commits-minority-content.md), and only the lost disk had committed the other. The survivors' disks are the same whichever content that was.

**Three contents** stay open, with no attempt in code. A designated replica could copy a peer's content, but its checksums may be in flight, and it would have to prove that no peer,
nor one that joins later, matches them. A wrong proof serves two contents, where today the timeline stops with an alarm.

**Tests.** `replica_replaces_a_content_that_no_quorum_has`, `two_contents_beside_a_dead_replica_wait_for_it_with_an_alarm`, `uncompared_bytes_are_compared_after_a_restart`,
`known_issue_second_content_is_served_after_a_crash_directly_behind_its_append`, `known_issue_second_content_is_served_after_a_restore_of_the_only_committed_copy`,
`known_issue_three_contents_stop_delivery_until_a_disk_is_replaced`.
