# Hibernation, and reconciliation by digests

## Problem

With 667,000 replicas per node, of which 5% are active, a zone's loss stalled delivery for 1.3 s at p99, against 22 ms with the same
traffic and few idle timelines. Every idle replica took part in each takeover and reconciliation (two fetches and two metadata writes),
held four streams that had to move, and had five broker registrations. The cost of a failure must follow the active timelines.

The first half of this entry covers the rules, their model, and the simulation. The second, from "The record", covers scale.

## What one digest covers

| Option | Verdict |
|---|---|
| A digest over all replicas of a range | Rejected on paper. Each append changes it, and with 5% active every range of over 60 timelines differs. |
| Send every replica's hash | 16 bytes each: 10 MB per peer and comparison. Simple, but proportional to the idle timelines, and too much to repeat periodically. |
| Digests per peer, as first designed | Each replica is in two digests, and its status is a function of two per-peer records and the exclusion of the third member. That is a second copy of the reconciliation rules. |
| **Digests per group: the hibernating replicas with the same three members** | Chosen. The group is one replica with an empty log, and runs `Reconciliation` and `Takeover` unchanged. |

The cost of the choice: a node has as many groups as pairs of peers. That is 900 for 90 nodes in three zones, and 2,250 for 90 nodes in
six racks. With 1,000 nodes a group has about one timeline, and saves nothing unless placement uses fewer member sets.

A comparison starts with the whole group, and splits a differing range into 16 until the peer has at most 64 replicas in it, which it
lists. Each own replica that is not listed wakes, and continues by itself. Among 100,000 records, no difference takes 1 request, and one
difference takes 49 (`request_count_follows_the_differences_and_not_the_replicas`).

A digest is the sum of 128-bit XXH3 hashes, so that an update is one addition. It is no cryptographic hash. A collision needs chosen
differences between two replicas, and a tenant, who writes through a gateway, cannot choose those.

## What the stored record means

A group's status is one record in the node's metadata. The question was which timelines it covers after a restart.

| Option | Verdict |
|---|---|
| All replicas with these members, stored once the last has finished | One lagging active replica would withhold the takeover from 667,000 idle ones. |
| All except a stored list | The list has every active timeline, and changes with each wake-up. |
| **Those whose own metadata says that they hibernate** | Chosen. Hibernating writes the metadata anyway, to store the commit, and so does a vote. A wake-up by a read costs one more write. |

## The model

`tests/model/replication/hibernation.rs` extends the replication model, and runs the production `ReplicaGroup` and `Digest`. It has one
timeline. The group's other timelines are implicit: they let a comparison finish while this one is awake.

The first version gave every node a lasting group and three-step comparisons. One wipe beside an exclusion had 2.6 million states without any
hibernation, and did not finish in 60 s with it. Now only one node has such a group. On the others the group begins and ends with the
replica's stay, which gives it the highest possible status, and a comparison is one step.

| Model | States without hibernation | With it |
|---|---|---|
| Exclusion and one lost disk | 2,619 | 12,514; 120,543 with a lasting group |
| The same, and a restore that passes for a reboot | 8,557 | 72,526; 1,755,624 |
| Exclusion, a reboot and a lost disk | 52,315 | 233,070 |
| The excluded node restarts and returns | 292,871 | 1,543,215 |

Each of eight removed rules gives a violation. Three were not in the design on paper:

- **A wake-up must be stored.** Otherwise a later comparison omits the replica, and a restart returns it to the group with that result.
- **A comparison takes over only the exclusion that it saw at its start,** and not even that if a replica has joined without it. The
  replica may be in a range that was already compared.
- **A group forgets a takeover that a joining replica lacks.** I first thought that an ended exclusion matches nothing, and is harmless. But
  the returned node uses it to do without the third member. Refusing such a replica instead would keep every later timeline awake.

Not modelled: upload leases, writers' promises and consumers' claims, which the digest includes, and a group during a move, because
a moving replica never hibernates.

## Consumers

A replica ends a stream by hibernating only if that session watches the timeline's shard, so other consumers and subscribers need no
change: they keep it awake. It sends a notice for each vote, and for the first byte beyond the checkpoint. A new watch begins with the
timelines that have such a byte. My first design had an "announced" flag per replica. The checkpoint's position says the same, with no state.

A page server drops its sources once two members hibernate, because every commit needs one of any two. One would not do: it may be a
replica that the writer has not reached.

Sending notices by the catalog (to the owner and the follower) was rejected, because it races with every shard move. Sending them to all
page servers would make each new session list 33,000 timelines.

## What the simulation found

`HIBERNATION_SEED_BIT` adds hibernation, with delays down to zero, to every kind of seed. After convergence, a checker stops the reader and
requires that all replicas hibernate through a whole round of comparisons.

| Finding | Rule |
|---|---|
| A hibernating replica gets no broker report, so it never learns that a writer reached only its peers (found on paper) | Comparisons repeat every 10 s, and with each new session |
| A replica that stays awake for the whole delay after a comparison makes its peers' comparisons differ, without end (on paper) | Only a client's request starts the delay. Other wake-ups last 250 ms. |
| Replicas that differ in a promise differ forever | A replica that a comparison woke copies its peers' promises |
| A group of one replica restarted its timer at each wake-up, so it never compared, and never withdrew a failed opening (1 of 600 seeds) | Comparisons follow a fixed phase per pair of nodes |
| A start woke replicas before it had marked their groups, and recorded them as verified (1 of 650) | Groups are marked first |
| A woken replica reported an active writer, which blocked its peer's tail recovery for good (4 of 10,000) | The record keeps the writer's last time |

A further 10,000 seeds left three failures. Two were the sealed writer named below, which the checker now exempts. The third (1103806597324) does not
involve hibernation: a replaced machine ran again after its successor, a subscriber rightly preferred the successor's earlier report, and the checker,
which orders reports by time, objected.

Planted faults: no wake-up for a difference, an unmarked group, an unrestored group status, no notices and no first list each failed
one to three tests. A wake-up without a write failed none, so it has its own test now.

## The record

All figures below are from one run each, with three log nodes, on 32 cores that other work kept at a load of 80 to 130. An empty fleet's
commit took 15 ms at the median and 27 ms at p99 there. Memory and counts are reliable, and times are upper bounds.

| Option | Bytes per replica | Verdict |
|---|---|---|
| The stored metadata in a B-tree with its digest, and a hash map of ids | About 350, calculated | The first version |
| A fixed slot of 128 bytes | About 150, calculated | Rejected. A history has 0 to 16 terms, so it wastes half of most slots, and still needs an overflow. |
| Read the metadata from the disk at a wake-up | About 60, calculated | Rejected. A vote would wait for a read, and a digest of a small range for 64. |
| **Varints relative to the log's end, a slab, an index of slots, and a 16-ary tree of digests** | 53 and a payload of 54 (unused), under 80 (one term) or under 144 (16 terms) | Chosen |

With 667,000 unused replicas a log node has 188 to 226 MiB, of which 40 are those of an empty node and about 20 the catalog. That is 200 to 260 bytes
each with the log store's share, against 2.4 KiB. A replica with 16 terms exceeds the 256 by up to 70.

## Each change

| Change | Before | After |
|---|---|---|
| Groups, as above: a reboot 11 s after a peer's death | Two thirds of the timelines wait for the dead node | Commits resume 3.2 s after the start |
| The same: a reboot of all nodes, first commit and all verified | Over 64 s | 8.8 and 10.4 s |
| Building the trees by sorting, and comparing the catalog in id order: one reboot until ready | 4.8 to 5.5 s | 3.2 s. Insertions and lookups had been 40% of the profile. |
| New replicas as records | Each was a full replica for 30 s | 205 MiB after creating 667,000, with peaks of 262 to 451 |
| A part of 128 catalog changes per write, instead of 1,024 per tick | 33 to 37 s for 667,000 | 28 s at syncs of 5 ms and more. Not measured on a quiet disk. |
| A rate for wake-ups by comparisons: a wiped disk with 100,000 written replicas | All awake at once | At most 4,200 awake, 13 s, others' commit p99 53 ms |

The priority for fetches that a client waits for was not measured by itself.

## What went wrong

- **A request for a replica's state woke it.** A scenario's final check asks for all 667,000. At a load of 180, a rebooted node's group was then
  unverified for four minutes. I infer the cause from the events: thousands of replicas were awake at any time, so nearly every range differed, the
  clients' fetches starved the comparison's wake-ups, and any pause of 2 s restarted it. A record now answers by itself, the timeout is 10 s once the
  peer has answered, clients' fetches do not count, and the window is 512 requests. That run was not repeated.
- **Notices that kept the peers of a streaming replica awake** lived for an hour. They ended a wake-up every 10 s on the third replica. Parked streams
  let all three hibernate, so they were deleted.
- **A hold kept a replica awake,** and every PostgreSQL database with a backup has one. Hibernating with held segments would repeat their
  comparison at each wake-up, and need a wake-up for each release and for disk pressure. An idle replica trims them instead, because the store has them.
- **Three empty disks matched each other** once they held records. A damaged group now needs a verified peer, like one replica.
- **A verified group woke everything for a wiped peer,** which does the same work itself. It now ends such a comparison.
- A simulated operator who repeated a repair every 100 ms restarted the reconciliation forever. A repair that changes nothing now keeps the answers.
- The commit that deletes `former_owners` has the subject "fmt" by mistake. Only page servers of 0.3.0 needed it.

## Still to do

- A first commit within 3 s of a reboot of all nodes is not shown. A start still decodes every record, which takes most of it.
- A wiped disk and a move handle each written replica by itself, at about 7,500 a second here. Copying records by range would avoid the wake-ups.
- The allocator is 12% of the event loop beside 667,000 records. An arena would keep them from fragmenting the heap.
- A burst of activity leaves its peak of memory with the allocator.
