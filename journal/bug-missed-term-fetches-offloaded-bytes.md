# After a crash and a missed term, catch-up needed the store

**Found by** a model tester (review of the repeated comparison), in the case of [a related bug](bug-crash-comparison-needs-store.md).

**Symptom.** A node crashed directly after a commit, its peers offloaded those bytes, and a new writer committed 100 more. The node returned during a store outage and stayed in
its old term. After one peer stopped, nothing committed until the store was back. Every run showed it. Version 0.4.0 showed it in 1 of 3 runs, and a build without the repeated comparison in 1 of 4.

**Cause.** The donor has pruned the old term from its history, so the logs match only up to the replica's confirmed commit, which the crash has set back by up to 5 s. The donor reads from there,
even if the fetch names the log's end. The replica commits no uncompared byte, so no report of a commit can raise that LSN.

**Fix.** A replica whose disk starts within a segment keeps the history from the term of its last freed byte, up to 16 terms. The logs then have a common term,
and the [offloaded checksum](bug-crash-comparison-needs-store.md) settles the comparison. The rule for truncation is unchanged: a history that is pruned later is one that could always occur.

**Cost.** Such a replica's states and metadata carry up to 16 history entries instead of one or two.

**Limit.** The term is still lost after 16 further terms with appends, or if the donor adopts the pruned history of a replica that has offloaded nothing.
The returning replica then [fetches the offloaded bytes](bug-offloaded-bytes-block-catch-up.md), as under 0.4.0, unless that other replica is its donor.

**Test.** `crashed_replica_compares_offloaded_bytes_and_follows_a_missed_term_without_the_store`.
