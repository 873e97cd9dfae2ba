# False client messages

## Problem

An elected writer announced a commit LSN 1,000 bytes past the end of the log. Every replica stored it as
`witnessed_lsn`, the evidence of a double disk loss, and no later election could reach it. A review of every request
field found the same trust elsewhere:

| Field | Effect in 0.2.0 |
|---|---|
| `append.commit_lsn`, or the first LSN of a history | The timeline stops permanently |
| `elected.history` below the best log | Acknowledged bytes that are not yet announced are truncated. One lagging replica suffices, because its log then ranks highest |
| Two votes to one replica, 2^32 terms apart | The others find every correct writer's term malformed |
| `reopen` with a huge term | Later writers consider themselves fenced |
| One byte per term, never committed | The history grows past the message limit |
| `recover` with a huge term | Tail recovery never wins again |
| A huge stream claim or counter | The consumer is fenced permanently |

Credit, reads, membership versions and a broker incarnation were already harmless. So is a false `page_durable_lsn` of an
external consumer: trimming still stops at the uploaded segments.

## Options for elections

| Option | Result |
|---|---|
| Check `elected` locally | Cannot work. A history that matches a lagging replica's log exactly is the harmful one |
| Signed votes, which the writer forwards | Needs a cluster secret, and old clients forward nothing |
| Ask the peers for their states | Chosen. One round trip between replicas per election, none per append, and only messages that 0.2.0 knows |
| The same, but follow unconfirmed after a timeout | Keeps opening available when no two replicas reach each other, but brings the loss back whenever both peers are down. Rejected |

The first version let a rival's vote supersede a pending announcement. Two opening writers then superseded each other
for longer than the convergence timeout, in 14 of the fixed simulation seeds, because an announcement now takes longer
than a vote. Queueing the rival's vote behind the confirmation fixed all 14, and needs no change in old clients.

## Options for commits

A claimed commit now counts only as far as the replica's log reaches. Dropping the rest would have weakened the
detection of a double loss, in which the survivor may have heard of a commit only from the writer. So the claim is kept
in memory, is shown only to reconciling peers, and ends with the next confirmed election.

A claim within one replica's log cannot be checked without acknowledgements between replicas, which would add a round
trip to every delivery. Instead an election waits up to 100 ms for the third member, and is refused if it would drop
what that member calls committed.

Resetting a stored `witnessed_lsn` automatically at the upgrade was rejected: after a reboot, a false one looks exactly
like a real loss. `timeline repair` leaves that decision to the operator.

## What 60 seeds missed

The faulty client passed 60 seeds, and then failed 30 of 2,400. In 29 it had won a term with a candidacy that fences
nobody, and had appended. The open writer reopened, adopted those bytes and acknowledged them as its own. A writer now
checks that it wrote the last adopted byte, and the test runs 600 seeds. In the remaining seed a rebooted replica raised
the alarm for a false claim that no election had refuted yet.

That alarm is now raised only if a peer is unverified too, since two verified peers hold every commit. 15,000 further seeds
found two more failures. In one, a rebooted replica stayed unverified permanently: a claim counted as refuted only by a term
above all answers, and the other peer had already answered from the new term. Each answer now keeps the term of its claim.
In the other, the client sent new bytes for a part of the adopted log that a replica lacked. That first looked like a harmless
limit, but a later seed replaced acknowledged bytes that way. A replica now takes the adopted log only from its peers.
