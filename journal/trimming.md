# Who decides a trim, and who is refused when the disk fills

## Problem

A trim is irreversible, and its inputs arrive through a broker that can restart with an empty view.

## Options

| Option | Behaviour after a broker restart | Behaviour with a dead replica |
|---|---|---|
| The broker computes a horizon and announces it | It must tell "not yet republished" from "absent", which needs membership and a warm-up | Depends on the rule |
| Each replica takes the minimum over all replicas' positions | Safe if unknown counts as zero | Both survivors stop trimming and fill their disks |
| **Each replica takes `min(page_durable, uploaded, own commit)`, with the first two merged by maximum** | A partial view trims less | Unaffected; the dead replica later restarts at a donor's trim point |

Only the third was built. The first two fail a promise by construction, so there was no trade-off to
measure. The model check visits 3,136,680 states in which replicas learn arbitrarily old values, and
finds no early trim. It finds one within 1,600 states if the checkpoint is ignored or a failed upload
is trusted.

## Lag

Reports go out once a second, which alone would put the trim lag near 1 s. The uploader therefore
tells its two peers directly. That was added for another reason: with the broker down, peers would
otherwise see a segment waiting and take the lease. On the reference fleet with a machine per node,
trim lag p99 was 72 ms in a run with the broker up.

## Disk budget

A fixed quota per timeline cannot work: 6,667 timelines would each get 1/6,667 of the disk, less than
one segment on a small disk. Sorting timelines by size under pressure needs a global pass and a
hysteresis. The rule used is the dynamic threshold of shared-memory switches: a timeline may retain
four times the free space. It costs one comparison per append, and the largest timelines stop first.
The factor 4 makes a single growing timeline stop at 65% of the budget, above the 50% at which the
node asks for checkpoints. A factor of 1 would stop it at 41%, before any help was requested.

The guess that this alone protects quiet timelines was wrong for many equal growers: 250 of them
took the free space to zero, and idle timelines were refused too.
