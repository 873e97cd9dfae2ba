# Placement and replica moves

## Problem

Every hot message is a batch per session, so CPU cost follows the number of node pairs that share
timelines. Random placement gives each page server 90 sources with 44 streams each. Placement must
keep that number low, and still give even loads, spread a lost rack's streams within 1.25x, and leave
a wiped node many peers to copy from.

## Choice

Log nodes form a ring in which racks alternate. A page server's timelines use a window of 18
consecutive nodes, and take the least loaded node of three different racks in it. Windows overlap,
so load evens out along the ring. They are derived from the node list and are not stored.

Reference fleet, 200,000 timelines (`cargo test -p walbroker-core placement -- --nocapture`, with
`NEIGHBOURHOOD_SIZE` edited). Replica counts and first uploaders were within 0.1% in every row. The
stream ratio is computed for an unweighted random choice among the surviving members.

| Window | Sources per page server | Peers per log node | Stream ratio without a rack | Moves to fill one new node, over the minimum |
|---|---|---|---|---|
| 12 | 12 | 20 | 1.04 | 1.35 |
| **18** | 18 | 30 | 1.05 | 1.28 |
| 36 | 36 | 60 | 1.03 | 1.19 |
| 90 (no locality) | 90 | 75 | 1.03 | 1.06 |

The cost of locality is rebalancing: load must diffuse along the ring. With one new node in each rack,
all at the ring's end, window 12 needs 2.05 times the minimum of moves and ends within 4.2%; window 18
needs 1.66 times and ends within 2.7%. A whole new rack spreads over the ring and needs no extra move.
(The move figures are for 50,000 timelines.) I chose 18 for this reason. I did not measure CPU for each
window. With 900 log nodes, a node still has 30 peers.

Not built: an independent random choice of 3 nodes per rack for each page server. A log node would be
in 10 unrelated neighbourhoods, with up to 150 peers in a large fleet.

## What failed

Placement first broke ties with `hash_with_node`, the hash that also ranks replicas for other roles.
Original members then had low hashes, and a node that joined later won most rankings: after a
rebalance, the computed stream ratio was 1.76 to 1.89. With a second hash for placement it is 1.08 to 1.10.

## Moves

The coordinator keeps no state outside the catalog, and finishes or aborts any move that it finds.
Resuming is therefore running the command again, and needs no lease or log of its own. A decision names
the membership version that it was made for, so a paused coordinator's late commit is refused.

A move begins only if both staying replicas are verified. With one of them down, the new set's quorum
would need the joining node, and commits would wait for the copy.

Rebalancing closes wide gaps first, halving the threshold down to 2% of the mean, and moves each
timeline at most once per plan. Shards are left to the page servers, which already probe each other.

Six seeds of a 30 s scenario, with three removals or drains and a random fault every second, had no
violation.
