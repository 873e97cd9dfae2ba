# Waiting page reads block a reader's other timelines

- **Found by** a model tester of clients and page servers. 0.4.0 has it too.
- **Symptom.** With 4,200 reads of a paused timeline waiting, the same `PageReader` could not read a current timeline of those servers.
- **Cause.** It had one connection per server, which carries 4,096 calls.
- **Fix.** It adds a connection when the others are full, up to three. With four, a model tester of the fix let one reader take all 16,384 reads of a server.
- **Cost.** One reader can now hold 12,288 reads, and beyond those its other reads still queue. Waiting reads also [take memory](bug-waiting-reads-exceed-memory.md) of the server.
- **Tests.** `full_channels_leave_reads_to_other_clients_of_the_tenant`, `waiting_reads_do_not_block_the_reads_of_another_timeline`.
