# One store, one history

Version 0.4.0 replaced marks and witnesses by [object verification](object-verification.md).

## The problem

Trimming trusts `uploaded_lsn` and `page_durable_lsn`, which are facts about one store. Version 0.2.0 checked only that the
store had the cluster id and the node's catalog version. Two scripts lost acknowledged bytes:

- One node restarted on a copy of the bucket and uploaded there. Every replica trimmed.
- A bucket was restored from a backup, and one commit made its chain long enough. Nodes without a cache deleted the replicas
  that the fork lacked, and a read then returned 0 of 100,000 bytes without an error.

## Naming a history

A rolling hash over all batches cannot start from a snapshot of 0.2.0, and a content hash gives equal forks one name. But each
batch already had a random 128-bit nonce, and its author had read its predecessor. The nonce became the batch's id, which works
for old batches too. New batches name their predecessor's id after the body, where 0.2.0 ignores it.

A snapshot that 0.2.0 writes lacks that section, and 0.2.0 deletes the snapshots that it finds. Ours therefore have their own
prefix. The price is that a store's first readers after the upgrade replay the whole chain, until the next snapshot.

The id is in the log's node metadata, in the same atomic write that creates or deletes a replica. The first design checked it
after the catalog had opened, which would have cached the fork. The disk now opens first.

## Showing that a store is shared

The chain does not reveal a copy, nor a backup that no catalog change followed. These options were compared on paper:

| Option | Why not |
|---|---|
| Record the bucket's URL in the catalog | Spellings differ between hosts, and one name can lead to two buckets. |
| Each replica checks each segment in its own store before it trims | Exact for segments, but says nothing of checkpoints, and a node without store access could never trim. |
| Receivers ignore positions from unproven origins | A node on the copy persists its own false position, and spreads it after it returns to the original. |
| **The origin waits until others have read its mark** | Chosen. No false position arises, so no message changes and second-hand positions need no rule. |

Marks also count a node's writes: a store whose highest mark is below the one on the node's disk has lost writes. One overwritten
object per node would regress when a PUT lands late, so each mark has its own key, and a check is a LIST, a PUT and the GETs of
three witnesses.

Wrong guesses:

- *A majority of the witnesses decides.* Two of three nodes on a copy would win. Attached processes now outvote all others, and
  a node whose settings changed needs every witness if none is attached.
- *A check beside the upload is free.* It takes three store latencies while the upload holds its memory. At 1 s of latency,
  16 MiB segments fell from 32 to 12.6 MiB/s. A confirmation now also covers the writes that begin during the next check.
- *Checks are cheap.* At the reference load each log node ran about five a second, of five requests each, for 4.4 uploads.
  Segments now share one check a second until they total 256 KiB. On a fifth of the fleet, in alternating runs, log nodes fell
  from 3.00 and 3.06 cores to 2.73 and 2.83. Letting a confirmation cover a whole second was rejected: it widens the loss below.

What remains: a running node whose store changes under one name is trusted for up to two checks, and for as long as no attached
witness answers. Two such nodes confirm each other. Their objects are then in the copy, and not lost.

## Recovery

A node that accepts a restored store trims again, so the recovery runs while it is stopped. Rewinding the nodes' catalog version
would touch every manifest and every disk; padding the chain with empty batches touches nothing. A process that ran during the
restore can leave a batch beyond the chain's end. Batches are never deleted, so the padding takes the id that it names.

## Tombstones

With 200,000 live timelines, 3.65 million deletions made the snapshot 65 MB. Clients choose ids, so no rule about age can replace
the set. A Bloom filter would refuse innocent ids, or need the set anyway. One object per tombstone costs a PUT per deletion and a
GET per id of a bulk creation. One sorted object, rewritten every 65,536 deletions, costs about 0.9 kB of upload per deletion at
that size, and a creation reads one 16 KiB block. The snapshot is then 6.06 to 6.86 MB.

That read adds one store latency to every creation in a cluster that has an archive. A filter in the committing node would
remove it for nearly all new ids, and is not built.
