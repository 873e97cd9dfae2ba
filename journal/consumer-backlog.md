# A consumer that is behind its own sockets

## Problem

`bench pages --rate 200MB` offers more than one event loop can apply. Since [local sources](zones.md), that run changed 55,000 to 95,000 sources without a fault,
against under 60 before, and hedge timers took 45% of the loop.

## Causes

1. A notice has 30 bytes, and a session is read for at most 2 MiB in each iteration. The standby's notices therefore overtake the primary's bytes by the whole
   backlog, and every stream has an overdue hedge.
2. A timer that was not permitted to hedge started itself again, so each of 135,000 streams ran one every 10 ms.
3. The timers ran with the time after the batch, and a primary's silence counted from before it. After an iteration of 30 ms every primary looked silent, and a
   silent one is hedged without a budget.
4. The resent bytes then arrived first, and the primary was replaced as slow.

## Options

| Option | Verdict |
|---|---|
| Stop the consumer's clock during a backlog | Rejected on paper. A lasting backlog would hide a dead source. |
| Infer a backlog from the bytes of one iteration | Rejected on paper. One bulk timeline would turn off the hedges of all quiet ones on its node. |
| A cheaper queue of timers | It leaves the resends and the changes. |
| **The detector that already slows the writers also raises the jitter to its maximum of 2 s** | Chosen. Every timeout but silence already grows with the jitter. |

Timers wait in one queue for each primary, which is not read while that primary may not be hedged. Silence counts only up to the last read of the sockets.

The cost: in a backlog, a dead primary is hedged after 30 ms instead of 10, and one that has only lost its writer after 3 s.

## Result

One run at real-time priority on a loaded machine, without LTO: no source change, and a delivery p50 of 215 ms and p99 of 10 s, where the p99 had been 21 to 26 s.
The loop is still saturated, and these sources slow no writer.
