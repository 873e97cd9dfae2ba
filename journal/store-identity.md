# One identity for the store

## The problem

Version 0.5.0 had 17 known issues about copied and restored buckets. Each argument that no fix exists had one premise: a copy cannot be
told from its original. That held only because a move was an edit of `store`. Two nodes that started on a changed copy had the inputs of a
bucket move beside a dead node, and applied its deletions. A client with a stale profile changed the old bucket, and got a success.

## Where the identity lives

| Option | Verdict |
|---|---|
| A field of the catalog | Argued. It needs the tagged format, so a fleet has no identity until `cluster upgrade`. A retirement would be a batch, which replication or a repeated copy carries into the new bucket. |
| A random id in an object | Argued. Every copy has it too. |
| The URL alone | Argued. Endpoints and mount points differ between hosts, and a restore in place keeps the URL. |
| **A marker object, and a record of what the store assigned to it** | Built. 0.5.0 ignores both objects, so they work from the first upgraded node on. |

The record needs a second object because the fingerprint exists only after the marker's PUT. Its key is the marker's nonce, and an adoption
writes a new marker. A retirement overwrites the old record, which is harmless in a bucket that has another marker. It is also positive
evidence: a first design had a separate object `retired`, which one false 404 would have hidden.

The objects are under `catalog/`, because the documented policy of a `--store` writer grants only that prefix.

## The fingerprint

| Store | Field | Why |
|---|---|---|
| S3 | Bucket and prefix | Replication keeps the creation time (Amazon's guide), and can keep the version id. |
| | `Last-Modified`, version id | They reveal a restore under the same name. A version counts only if both sides have one: enabling versioning turns none into `null`. |
| | Not the endpoint | One service has many names. |
| Directory | Birth time, or else inode | A rename and a remount keep them, and `cp`, `rsync` and `tar` do not. ext4 reuses an inode at once, so the birth time wins. An NFS client may lack it, so it counts only if both sides have one. |
| | Of the marker's directory | `cp -al` shares the files. |
| | Not the change time | `chown -R` and a hard link change it. |
| | Not the device or the path | They differ between mounts and containers. |

A file system without birth times that also renumbers its inodes makes its store read-only after a remount. That is safe, and was not tested.

## Decisions about `store adopt`

- **It retires only a store that `--from` names.** The first design retired the recorded location whenever that was reachable. A restore drill
  from a machine that reaches the production bucket, but not its nodes, would have stopped production's uploads.
- **It retires before it adopts.** An interruption then leaves no writable store, and never two. The retired record names its successor, so the same command resumes.
- **A restore is an adoption without predecessors.** A disk accepts a store whose record lists the disk's id. No flag says "needs a recovery".
- **It cannot run the recovery,** which needs each node's disk. `--recover-store` stays, and adopts a backup that has its original's name, because refusing
  that would only break the procedure of 0.5.0. The id is a hash of the fingerprint, so concurrent runs write the same record.
- **A running node is one whose address keeps a connection open for a second.** That needs no certificate, and finds a paused process.
- **`cluster up` adopts its default store,** which is copied only together with the disks.

## Clients

A `--store` client now finds the nodes and then is a `--nodes` client. That deleted its own commits beside a running fleet, the comparisons before and
after them, its relay links, and its reload after a recovery. It keeps the empty commit for another spelling: a snapshot under another path has the
original's identity and addresses, and its user must not change production. The read-side comparison stays for `--offline`, because `restore-wal`
must work from the bucket alone.

## What no node can tell apart

| Run 1 | Run 2 |
|---|---|
| The name always leads to bucket X. | It leads to a block-level snapshot of X for a while, and then back. |

Every reply is equal, metadata included, and run 1 must trim and commit. The fault model has that sentence. The cases of exact copies are why the
chain's cross-check, the write counter and the trust in unchanged settings stay.

## What the identity made redundant

| Mechanism | Result | Why |
|---|---|---|
| Cross-check of segments and tail objects | Deleted | One read of the marker replaces two calls to other nodes. Each replica compares the segment anyway. |
| Digest ring and digest learning | Deleted | A copy must be adopted before a fleet can change it, and then has another marker. A read of a segment checks that beside its GET. |
| Detachment | Deleted, but for a reader of old files | A replica keeps its log until its committed segments have matched, or a peer has found their digests. |
| Recent segments | Kept | A rollback in place, as of a versioned bucket, keeps the marker and a counter of up to a minute ago. Only a missing segment reveals it. Advancing the counter after each upload would need more than 128 slots to outlast a late PUT. |
| Cross-check of catalog batches | Kept | A committer on an exact copy would acknowledge a timeline that the original lacks. |
| Change versions | Kept | A recovery needs them to order a backup and the disks, and stored catalogs have them. |

The deletions cost this:

- During an outage of the whole store, a replica with a committed segment that is behind its peers' trim point cannot join a quorum. 0.5.0 copied the
  segment aside. Discarding it on the peer's report would be safe within the fault model, but gives up the one rule that protects against an exact copy.
- A replica that stopped before it learned of a segment's commit truncated it if its term was pruned, so it no longer replaced an object that the store
  had lost. [Longer histories](bug-unconfirmed-segment-discarded.md#in-060) have since fixed that.
- A node whose name leads to a changed exact copy served its segments until its next check, within a minute. See below.

## Two corrections

An independent review found that the deletion had gone too far: the test of a node on a changed exact copy had been given a staging copy instead.

| Option | Verdict |
|---|---|
| Read the write counter beside each segment | Argued. A copy of the last minute has it, and so does one on which a clone has run. |
| Bring back the digest ring | Argued. 65,535 digests cover no history, and it was 1,000 lines. |
| **Ask the other nodes for each segment's digest once, as after an upload** | Built, with a cache of 4,096 digests. It adds a peer's GET of one byte to a segment's first read, and a second if the peers are silent. |

A lone node can still not tell the two stores apart, which the fault model says. The test of 0.5.0 is back unchanged, and failed without the call.

`store adopt --restored --from` retired a store that had the only copy of some segments, and the recovery then called them gone. It now refuses.
Copying them itself was rejected: the old store may be the damaged one, and the operator's tools copy faster.

## One key for the whole fleet

Each comparison, read and archival read the marker beside its own request. [The region](where-the-time-goes.md) sent 9,100 reads a second of that key, above the 5,500 that S3
documents for a prefix, and log reads failed everywhere when its store machine slowed down. A cache would have let a step rely on a read from before it began. Instead,
calls share a read that starts after them, at most every 25 ms: 3,600 a second for 90 nodes. A busy node's requests wait up to 25 ms longer, and an idle one's not at all.
