# Silent peers confirmed a node's uploads and reads

Inferred from the journal, and reproduced by a model tester of the catalog and the store.

**Symptom.** One node reached an exact copy of the store, and no peer. It uploaded to the copy and trimmed. After the other holder had lost its disk, all nine
timelines had lost acknowledged bytes. In the same state, the node served the segments of a diverged copy.

**Cause.** `require_no_miss` failed only if a peer answered that it missed the object, and was skipped for 500 ms after a silence. The read cache then kept that
silence as a confirmation. Offloads and forks asked no peer at all.

**Fix.** `require_match` replaces it for uploads, reads of segments and partial segments, and page layers. Offloads, forks and tail conversions need a match for
each object on which they rely. While no node answers, one round starts every 500 ms, and the other callers wait.

| Option | Verdict |
|---|---|
| Raise `uploaded_lsn` at once, and confirm only before the trim | Rejected on paper. `uploaded_lsn` survives a restart, so each comparison would need a round too. Peers without a store would also trim on the lone node's word. |
| **`uploaded_lsn` implies a match** | Built. No state is new: the uploader already repeats an unanswered verification. |

I had overlooked two replicas without a link, beside a dead third: both upload, and neither hears an answer. `unequal_replicas_without_a_link_elect_a_writer_and_trim` failed.
They now answer each other through the store: each overwrites one object with receipts of its waiting uploads, and reads those of the timeline's other members.

**Cost.** An upload asks the same peers as before, and commits ask none. It now waits for a slow answer, where it gave up after a second. An offload or a fork adds one or two GETs by peers
for each object. A node that alone reaches the store still uploads, but frees nothing and serves only the objects that it has recently compared, so its writers stop at the disk budget or the retention limit.

`region-slice` was not measured. The small `store-bandwidth` and `slow-store-large-segments` ran four times each beside 0.6.0, on a machine with a load of about 110 on 32 cores.
Each build failed four of its eight runs, and two earlier runs of this one had failed too, so that machine shows no cost and excludes none. In the pair that passed both, the longest
upload lags were 13.7 s and 7.5 s, against 13.6 s and 7.0 s.

**What remains.** Two nodes on one exact copy that reach no other node confirm each other, even in a larger fleet. Their inputs are those of two survivors on the original, which must trim.

**Tests.** `node_without_peers_trims_no_segment_that_only_the_copy_has`, `node_without_peers_serves_no_segment_of_a_diverged_copy`,
`uploaded_segment_counts_only_if_a_log_node_finds_it`, `known_issue_node_that_alone_reaches_the_store_frees_nothing`, `known_issue_two_isolated_nodes_on_one_copy_confirm_each_other`, `only_a_content_that_equals_the_own_bytes_is_read_without_a_confirmation`.
