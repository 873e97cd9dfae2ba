# Hibernation, and reconciliation by digests

## Problem

With 667,000 replicas per node, of which 5% are active, a zone's loss stalled delivery for 1.3 s at p99, against 22 ms with the same
traffic and few idle timelines. Every idle replica took part in each takeover and reconciliation (two fetches and two metadata writes),
held four streams that had to move, and had five broker registrations. The cost of a failure must follow the active timelines.

This entry covers the rules, their model, and the state machines in the simulation. Nothing is timed yet, and
`LogNodeSettings::hibernation_delay` is off outside the simulation. "Still to do" says why.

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

## Still to do

- The broker's health and views, `status` and the harness take a timeline without reports for one without replicas. The page server must
  call `permit_hibernation` after the format gate. These keep the setting off.
- A page server's start subscribes to every timeline, which wakes two replicas each. It keeps a stream and a broker registration for each.
- A record is the encoded metadata in a B-tree, and not yet within 256 bytes. The log store's manifest still lists every timeline.
- A damaged or empty disk wakes all its replicas at once, and so does a peer without the group. That needs a window.
- Offloaded bytes keep a replica awake, and disk pressure wakes those with bytes. Partial segments end both.
- A replica that differs only in an external consumer's claim wakes at each comparison, as does the third replica beside two with open streams.
- A woken replica has no writer session, so `timeline status` would call a connected `ingest` absent.
- A writer that a seal has superseded repeats its announcement until its next append, which keeps one replica awake.
