# An independent check of retention

The checker wrote none of the retention code. It read the code that decides and performs a deletion, and then recorded clients' operations on a cluster of four log
nodes, a page server and two gateways, on a machine with a load of 150 to 280 on 32 cores.

## The recorded runs

Seven timelines with segments of 4 KiB had a writer each. They expired by request, by an age of 6 s, or not at all, and one had an absent consumer. Two more had pages
and a policy. Readers aimed at `archive_start_lsn`, and holds raced with the expiries.

| | 120 s | 150 s |
|---|---|---|
| Faults | 4 stops that saved or restored a disk, 3 outages, 1 kill of a gateway | 3 empty disks, 2 old ones, 6 kills, 1 pause, 1 outage, then `node remove` |
| Appends | 4,268 | 6,374 |
| Reads with the right bytes, and refused with `before_start` | 2,669 and 1,021 | 3,390 and 1,388 |
| Holds created, and refused | 65 and 10 | 80 and 6 |
| Page reads, and LSNs for a time | 298 and 157 | 522 and 193 |
| Expired segments | 1,073 | 1,639 |

No read returned wrong bytes or another error. No expiry passed a hold, the consumer, `--before-lsn` or the age, and the store ended with exactly the unexpired segments.
A third run, with the second's faults and the fixes below, had the same result for 6,515 appends, 3,652 reads and 1,756 expired segments.

A lost page run after an expiry kept the page server from becoming ready until the object was back. Without any of a shard's objects, its page reads failed and named
the expiry, but `status` was still `ok` a few seconds after the start. Neither gave a wrong page.

## Findings

| Finding | Decision |
|---|---|
| A probe of `segments/` that landed after its timeout stayed, which failed `segment_that_lands_after_the_deletion_is_removed`. | The node deletes it. Exempting probes in the test would have hidden a leak, however small. |
| `record-backup` succeeded although a later timeline of the lineage had already lost its start, so that no recovery could pass the promotion. | It checks after creating the hold, and releases that. The catalog cannot refuse the hold itself, which is valid for a reader of that one timeline. |
| A new external consumer inherits its predecessor's durable LSN. | [Fixed](bug-new-consumer-inherits-durable-lsn.md), without the change of the reports and the metadata that we expected. |
| `ingest` cannot compare a crashed primary with expired WAL, if no transaction ends after it. | Known issue. Starting the comparison at `archive_start_lsn` would accept a primary that has diverged below it, and has repeated a bulk load. |
