# A replica without links to its peers filled its disk

**Found by** a model tester (review of the acknowledgements between replicas).

**Symptom.** A node was cut from both peers of some busy timelines, but not from their writers. It never trimmed them, and then refused the appends of its other timelines. Version 0.4.0 trimmed.

**Cause.** A commit needs a peer's checksum. The [exception for trimmed bytes](bug-second-content-after-a-trim.md) applied only to the answer to a fetch.

**Fix.** It also applies to a peer's report through the broker, in the replica's own term.

**Cost.** Such a replica commits only up to its peers' trim point. It does not offload its incomplete segment.

**Without a broker** it still trimmed nothing, like version 0.4.0, which learns `uploaded_lsn` only from a peer or a broker. While no peer is reachable and a complete
segment cannot be trimmed, the replica now asks its peers for their reports through its writer and its consumer. The messages are signed like forwarded
acknowledgements, and the answer is merged like a broker's report. This costs up to four requests in each maintenance round of such a timeline.

**Limit.** Clients and peers of 0.4.0 take no part. An idle replica stops asking once it knows of every upload, and learns of a later checkpoint after its next append.

**Tests.** `replica_without_a_link_to_any_peer_trims_what_they_have_trimmed`, `replica_without_a_peer_or_a_broker_trims_by_forwarded_reports`,
`known_issue_idle_replica_without_a_peer_or_a_broker_misses_a_late_checkpoint`.
