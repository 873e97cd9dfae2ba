# Replicas fetch bytes that they hold after missed checksums (open)

- **Found by** a model tester of the peer acknowledgements.
- **Symptom.** Beside a dead node, the other two lost their link for 6 s, and it returned at 2 Mbit/s under 1.6 MB/s of appends. Commits continued,
  but delivery p99 reached 24 s in one run and 16 s in another. Before the peer acknowledgements, it stayed below 0.12 s.
- **Cause.** `find_fetch_lsn` and `merge_fetched_bytes` fetch every byte whose acknowledgement a replica has missed, only to compute its checksum.
- **No fix was tried,** for lack of time. A fetch could request only a checksum for the range that the replica holds.
- **Why the change is kept.** Without the [comparison before a commit](bug-faulty-writer-diverges-replicas.md), replicas served wrong bytes. This bug only delays delivery, after three faults.
- **Test.** `known_issue_replicas_fetch_bytes_that_they_hold_after_missed_checksums`. Simulated peer links have no bandwidth limit, so it shows the
  redundant transfer and not the delay. Without the cut, no byte is fetched.
