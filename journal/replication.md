# Replication, disk loss and replica moves

## Generations travel per session

A vote from a disk that has since been wiped must not count. Sending the three members' generations
with each reply would add three fields to 900,000 acknowledgements a second. Sessions are ordered, so
a node sends its table once and then each increase, before any later reply. The model check confirms
that the table is needed: with it ignored, it finds a violation within 75,000 states.

## The writer keeps only uncommitted bytes

If the writer repaired lagging replicas, it would need old bytes for 200,000 timelines. Replicas fetch
from each other instead. The difficulty is a busy timeline, where a fetch is always one round trip
behind. Retaining extra history in the writer would work only up to some rate. The replica therefore
buffers the writer's appends behind the gap, which closes at any rate. The simulation later showed that
the replica must refuse those appends if no peer can fill the gap.

## A move is a disk replacement

Moves swap one node at a time. Every new quorum then either contains the joining node or is a quorum
of the old set. So the joining node can run the same reconciliation as a wiped disk, and the only
condition for finishing is "it is verified". The writer needs no new election.

## Model checks

They drive `core::rules` with an implicit network, in which any request can arrive at any later time.

| Model | States | Result |
|---|---|---|
| 3 terms, 2 bytes, catch-up (run once; not in CI) | 9,234,060 | safe |
| 2 terms, 2 bytes, restore to any earlier state (run once; not in CI) | 6,152,367 | safe |
| The same two with 1 byte | 389,785; 305,118 | safe |
| Two rivals for one term, a third writer, a wipe | 321,569 | safe |
| Two consecutive wipes | 291,319 | safe |
| A move with 2 terms; a move with a wipe | 11,143,748; 6,587,350 | safe |
| Leases, 3 epochs, a wipe | 495,968 | **found an overlap**, see [upload leases](upload-leases.md) |

The counts are from `cfc684c`. A move with two terms and a wipe together did not finish in a minute
and was dropped; the simulation samples that combination. Each of eight removed rules gives a violation. Committing below the adopted LSN needs
four terms to go wrong, and the search did not reach that in a minute.

## Tail recovery amplified overload

The first full-size run, on a machine that was already saturated, logged 352,576 tail recoveries with
every writer alive. Commits took over a second, so replicas took the writers for silent and fenced
them, and each reopening added three round trips. Three changes went in together, so their separate
gains are unknown: a node's own pause or disk stall no longer counts as writer silence, a node runs at
most 256 elections at a time, and a writer whose session is active gets 7 s instead of 4 s. A fleet
that is offered more than its CPUs can carry still falls behind without limit.
