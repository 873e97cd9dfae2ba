# Excluding an absent replica

## The problem

A rebooted replica A needed both peers, because A and B may have committed a record that C lacks, and A's disk may be an
old copy. With B dead, the timeline stopped although two disks were intact. After a fleet-wide power loss, `node remove`
of a machine that never booted stalled for the same reason.

The cure is to make C complete beforehand, which needs clients to stop counting B. Clients of 0.2.0 understand only a
higher generation or membership version.

## How to fence B

All but the last were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| A two-member membership version | One catalog entry per timeline: 100,000 for a rack, and as many again at its return. A 0.2.0 client needs three distinct members. |
| A acknowledges only what C has | It adds a hop to every append while a node is down. |
| B acknowledges only under a lease | Retention would depend on clocks. |
| Advance B's disk generation | Tail objects, the marker and the duplicate-id check all hang on it, and a paused B would have to restart unverified. |
| **An epoch in the upper half of the generation that sessions carry** | Chosen. |

An odd epoch is an exclusion, and the next even one belongs to the same disk. The number describes itself, so the
existing generation tables spread it in one round trip, through 0.2.0 nodes too. B's return voids all takeovers at once,
because each names the generation for which it was made: no replica has to drop one durably.

## Who may verify whom

The first design let A be verified by a verified C, or by an unverified C if both hold a takeover. One rule
covers both, as the model confirms: A needs C's takeover, whatever C's state. At most one disk is lost. If it is C's, A lacks nothing.
Since 0.5.0, [A's own takeover](bug-takeover-waits-for-catch-up.md) counts too.

A takeover names its partner and survives membership changes. During a move A needs every answer but B's, and only the
quorum {A, B} rests on the takeover.

## What it costs

If B returns while the store is down *and* A is already dead, B and C do not commit. They did before. This cannot be
avoided: otherwise "B and C commit, B dies, C is restored, A boots" looks exactly like "A and C reboot beside a dead B".
If A lives long enough to store B's new generation, or the store works, B counts again.

## Wrong exclusions

They are safe, but each makes a working node reopen its sessions. With silence as the only condition, one cut link would
do that every 4 s, and the smaller side of a partition would exclude the whole fleet. Hence the second reporter, the veto,
the rack count, and the backoff of a node that returns in a minority.

## When an exclusion ends

In 0.3.0 the generation that a node took at its start ended its exclusion. Three faults followed:

| Trigger | Result |
|---|---|
| B starts every second, and fails before it serves | Each start voided the takeovers and restarted the replacement timeout. A reboot of A stopped the timeline. |
| B fails a few starts right after its crash | Each start postponed the exclusion. |
| The excluded B reboots, and C has died | B waited for C, although A held everything that B and C had done. |

The epoch and the disk generation now rise independently, and tables merge them field by field. As one number, the return of a
replaced disk would outrank the new disk. A takeover extends to every disk generation of its epoch, because none of them has joined
a quorum. It therefore also verifies B itself, provided that it extends to B's current disk.

B returns when every peer reports it alive. If a peer has failed, one report suffices, because a quorum then needs B. It also
suffices [after 4 s](bug-excluded-node-beside-partial-cut.md).

That has a price if a peer dies just as B comes back: at first B waited until the peer was dead, which takes 3 s. In `return-without-store`,
commit p99 in the faults rose from 0.5 to 0.7 s in 0.3.0 to 2.5 to 3.1 s, over three runs each on a busy machine, and once to 4.2 s.
Statuses now list suspect peers too, within 250 ms, and that suffices for a return. In the simulation, 30 of 30 seeds then commit within 2 s
of the crash, against none before. A peer that falls silent without closing its connections still takes 2 s to become suspect.
The scenario's p99 was 18 to 522 ms in 11 runs, with data in memory. Two earlier runs, at a load average above 130 on 32 cores, gave
1.1 and 3.3 s, beside 0.6 s for 0.3.0 and 8.5 s without the change. The cause of the 3.3 s is unknown.

## Declaring a disk lost

The declaration needs no fence: if A's disk is intact, A has all its own promises whatever B does. So the only danger is
A's disk, and A ignores the declaration if it found that disk empty, corrupt or superseded. What remains is an
undetectably old copy together with a removal of B, which is two disk faults.

## Model checks

The state counts are those of 0.4.0. Each model has one exclusion and one disk loss. It has one writer and one byte unless it says otherwise.

| Model | States | In CI |
|---|---|---|
| Two bytes; two rivals for one term; a restore | 398,171; 471,591; 163,136 | yes |
| Corruption and a reboot; a declaration and a reboot | 1,036,788; 874,984 | yes |
| A return, with or without the catalog; the same with a 0.2.0 peer | 1,124,065; 132,321 | yes |
| Leases, 2 epochs | 371,590 | yes |
| Two terms; a restore and a reboot | 2,848,136; 3,870,940 | no |
| A return with two wipes, with a reboot, and with a second exclusion | 8,711,313; 34,236,670; 25,266,701 | no |
| The second half of a move, with a staying or the leaving member excluded | 4,857,084; 7,366,957 | no |
| The excluded node starts on an empty disk, with a reboot or with a second exclusion | 25,850,689; 16,451,767 | no |
| A staying or the leaving member does so during a move, and the catalog admits it | 15,220,163; 10,913,442 | no |
| The same, and it returns without the catalog, which also holds up the move | 2,702,837; 2,827,469 | no |

All are safe. A whole move with an exclusion, and a return with both a restore and a reboot, were stopped unfinished
after several minutes. The simulation samples them. The last two rows begin after two appends and the exclusion, and omit
repeated replies: without those bounds, the model was stopped after 46 processor minutes.

Each of 15 removed rules gives a violation, two of them in the lease model. None has been shown to do so in the last two rows:
the one attempt was stopped unfinished.

## Measurements

One run each of the small `reboot-beside-dead-rack`, in a debug build on a busy machine. Power is off for 1 s.

| Load | Longest commit |
|---|---|
| 400 timelines | 2.1 s |
| The same with writers of 0.2.0 | 2.5 s |
| 13,400 timelines, mostly idle: 6,700 replicas a node | 2.4 s |

## A busy fleet

At full size, `reboot-beside-dead-rack` reported 7,980 timelines with a late commit. A quarter of the fleet (24 log nodes, 12 page servers, 53,000
timelines) on six cores reproduced it in two of six runs.

| Cause | Evidence | Change |
|---|---|---|
| Takeovers shared a window of 24 fetches, so 2,600 took 110 round trips | In two runs, 517 and 572 timelines waited 37 s, from the first reboot until the dead rack returned | They start within 2 s of the exclusion, at a time that depends on the partner. The slot weights are gone. |
| A fetch that was lost with its session held the window for its 3 s timeout. A slow reboot is excluded, and reopens its sessions twice. | The last tenth of a node's replicas took 1.4 to 3.1 s longer than the rest | A closed session ends its fetches, and an opened one ends their backoff. |
| Writers polled each unverified replica from 20 ms on, and then waited up to 640 ms after its verification | By reading | They poll every 640 ms, and the replica reports its verification. |

With only the first change, no commit waited for the rack, but one of two runs missed the 5 s after the second reboot on 192 timelines. Catch-up took 6.5 and
7.9 s. The other two changes were measured together: 4.0 and 5.5 s, without a violation.

Three later alternating runs of all three changes had no violation with either version:

| | Before | After |
|---|---|---|
| Catch-up, s | 6.7, 6.8, 6.9 | 4.3, 6.2, 4.7 |
| Longest commit, s, with 2 s without power | 8.8, 9.9, 9.2 | 6.6, 8.1, 6.6 |

At full size, on a machine with other load, one run then had no violation. Its longest commit still took 15.9 s, which includes the power loss and the start of 30 processes.

## Mistakes

- The first single-writer models were nearly vacuous. "A member holds every commit" was satisfied by the excluded node,
  and only a second writer's election exposed a loss. Two removed rules caused no violation, which revealed it. The
  property "every verified quorum holds every commit" closed the hole.
- An isolated node ended its own exclusion when a move gave it a new peer, whose silence counts from zero. That voided
  its peers' takeovers. A peer is now responsive only with an open session.
- A new timeline inherits an exclusion that the previous catalog had, and that check compared whole generations. Once an exclusion
  outlasted starts, a failed start in the same catalog as the creation looked like a new exclusion. If the partner was rebooting, the
  timeline had no takeover, and no quorum until the excluded node served. 358 of 3,000 seeds failed, but none of the 30 in CI. The check
  now compares epochs, and CI runs 60 seeds.
- Adding status messages shifted the simulation's random numbers, and exposed two older faults. A restarted node stopped
  listing late tail objects too early if its clock ran fast. A writer reported a lost log after three short quorums,
  although the third vote had the bytes.
- The simulation dropped a connection attempt to a host without power, and waited 4 s for it. TCP repeats it, and the real
  transport's longest gap is 3 s. With the old behaviour 3 of 100 seeds missed the 5 s limit.
