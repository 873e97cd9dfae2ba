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

## In 0.6.0

The forwarded reports went with the defence against faulty writers, and such a replica again trimmed nothing.

| Option | Verdict |
|---|---|
| The trim point in each acknowledgement and append | Rejected on paper. Every append of a healthy fleet would pay. |
| The replica finds the uploads in its store, and its consumer sends the checkpoint | Rejected on paper. It needs a new message too, and polls the store. |
| The writer asks for states | Rejected on paper. A reader on the same session matches states to its own requests by order. |
| **A replica with a silent peer announces each trim to its writer, which relays it** | Chosen. One LSN proves both the upload and the checkpoint, and a healthy fleet sends nothing. |

The writer is trusted now, so nothing is signed. The receiver believes only a trusted writer, only up to its own commit, and still compares each segment with its own store.

The first version failed its test: the peers trimmed within the 3 s that they need to notice the silence. Announcing every replica's trim point when a link closes was rejected on
paper, because it would add a burst to the failure of a rack. A second announcement at hibernation failed too, because readers keep a replica awake. A replica now decides 4 s after each trim.
By then the isolated node is excluded and has ended its sessions, so the writer repeats the LSN whenever it synchronizes a replica.

**Cost.** By construction: beside a dead node, up to two replies and four requests per trimmed segment.

**Limits.** The LSN names no consumer, so it does not count as durable [after a consumer change](bug-new-consumer-inherits-durable-lsn.md).

**Tests.** `replica_without_a_peer_or_a_broker_trims_what_its_writer_relays`, `relayed_trim_discards_no_segment_before_the_own_store_has_matched`.

## Without a writer

The relay ended with the writer, so segments that were checkpointed later stayed. The second option above became cheap once a replica without a quorum
[uploads by itself](bug-uploads-need-peer-link.md): that finds the upload, and only the checkpoint is missing.

| Option | Verdict |
|---|---|
| The peers announce their trim to the consumer too | Rejected on paper. The isolated node ends its sessions at its exclusion and would miss it, and a tenant's consumer cannot vouch for an upload. |
| **A replica without a responsive peer asks its consumer every 4 s, while a committed segment is unreleased** | Chosen. A lost answer is repeated, and the consumer says only what it may say through the broker. |

Only a replica that asks gets the new request, so this needs no format level. The answer comes from the current consumer, so it also counts after a consumer change.

**Limits.** A replica that reaches none of its peers, brokers, writer and consumer cannot know the checkpoint, and P1 forbids the trim. The same holds if the consumer
has no stream of the timeline: it reports only with `postgres report-durable`, or has version 0.5.0. A page server that has dropped the stream of a sleeping timeline was expected
to be a third case, and is none: once its link returns, the replica announces itself as active, and the page server subscribes again.

**Tests.** `replica_without_a_peer_a_broker_or_a_writer_trims_what_its_consumer_releases`, `known_issue_isolated_replica_does_not_trim_without_a_streaming_consumer`.

## After a consumer change

Such a replica kept every segment, even beside its writer, because the relayed LSN could only act as a durable LSN. It is now a limit of its own for trimming, and raises no durable LSN, so it lets nothing expire.
The peer may have trimmed by the previous consumer's checkpoint, as every replica may until it has the change. A lagging replica already follows such a trim, and the new consumer reads those bytes from the store.

**Test.** `relayed_trim_frees_only_matched_segments_without_a_durable_lsn`.

**Still open,** and argued only: a replica that reaches none of its peers, brokers, writer and consumer. Its only channel is the store, and its peers have links, so they read no [receipts](bug-replicas-without-link-offload-nothing.md).
They would have to poll for every dead node, or write each trim point beside one. Trimming without the checkpoint would break P1. The timeline does not grow on that replica until a writer returns, whose next relay frees the old segments too.
