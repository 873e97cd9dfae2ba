# A client kept the frozen catalog of a cut-off rack

**Found by.** A model tester of consumers.

**Symptom.** Two nodes lost the store and all others. A consumer that watched the catalog through one never saw a new timeline.

**Cause.** Each node counted the other as a source, so neither reported `is_isolated`. An administrator with the store stopped polling it for the same reason.

**Fix.** Updates carry `is_store_failing`. While it is set, the client asks another log node for its version about every 5 s, and moves there
if its own node lacks that version 3 s later. An administrator polls the store unless a linked node reads it.

**Cost.** During a store outage, one connection per client every 5 s. An administrator polls once a second then, and while it links only to nodes of
version 0.4.0. Those send no such flag, so their clients still stay. A node of a large fleet can take a minute to notice that its store fails.

**Test.** `client_leaves_a_node_that_misses_a_version` end to end, and `client_polls_the_store_only_while_its_source_does_not_read_it` in `core`.

**Rejected.** Relaying the age of the last store read. A rack cannot tell its cut from a store outage of the fleet, in which every client would
then move and repeat its listing continuously.
