# Replicas fetched bytes that they held after missed checksums

- **Found by** a model tester of the peer acknowledgements.
- **Symptom.** Beside a dead node, the other two lost their link for 6 s, and it returned at 2 Mbit/s under 1.6 MB/s of appends. Commits continued,
  but delivery p99 reached 16 to 24 s in three runs. Before the peer acknowledgements, it stayed below 0.12 s.
- **Cause.** A replica fetched every byte whose acknowledgement it had missed, only to compute its checksum.
- **Fix.** A fetch states `held_lsn`, and the donor replaces the bytes below it by their checksum. In one run, p99 was then at most 18 ms from 15 s after the link's return.
  Bytes still travel after a mismatch, from a donor of version 0.4.0, and during a move or reconciliation, where only the donor's committed prefix may count.
- **Cost.** Two optional fields. The donor computes the checksum instead of its peer.
- **Test.** `replicas_fetch_no_bytes_that_they_hold_after_missed_checksums`.
