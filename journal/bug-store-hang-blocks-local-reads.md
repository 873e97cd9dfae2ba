# Hung store reads starved reads of local bytes

**Found by.** A model tester of the object store.

**Symptom.** With 12 readers of trimmed log on a hung store, 30 MiB on the nodes' disks were not read in 20 s.

**Cause.** Store reads held the tenant's whole response account, and shared one queue per session with local reads. The fleet's
own reads shared `transfer_bytes` in the same way.

**Fix.** Store reads have queues of their own. A client's start only while they hold under half of its account's limit, and the
fleet's get half of `transfer_bytes` and of the tasks.

**Cost.** One tenant has 21 MiB of store reads in progress on a node instead of 32, and the fleet 16 MiB instead of 32. The effect
on throughput was not measured.

**Test.** `log_node::tests::hung_store::local_read_passes_hung_reads_of_a_client_or_a_node`.
