# A replica without links to its peers filled its disk

**Found by** a model tester (review of the acknowledgements between replicas).

**Symptom.** A node was cut from both peers of some busy timelines, but not from their writers. It never trimmed them, and then refused the appends of its other timelines. Version 0.4.0 trimmed.

**Cause.** A commit needs a peer's checksum. The [exception for trimmed bytes](bug-second-content-after-a-trim.md) applied only to the answer to a fetch.

**Fix.** It also applies to a peer's report through the broker, in the replica's own term.

**Cost.** Such a replica commits only up to its peers' trim point. It does not offload its incomplete segment, and without a broker it still trims nothing.

**Without a broker** that is no regression. Version 0.4.0 too learns `uploaded_lsn` only from a peer or a broker: in one run without either, its cut node
still reported `upload_late` 33 s after its peers' upload. A fix needs another path for that position and the checkpoint's, such as the writer, and was not built.

**Tests.** `replica_without_a_link_to_any_peer_trims_what_they_have_trimmed`, `known_issue_replica_without_a_peer_or_a_broker_trims_nothing`.
