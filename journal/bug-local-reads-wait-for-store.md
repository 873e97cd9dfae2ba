# A client's hung reads blocked its reads of local bytes

**Found by.** A model tester of the clients.

**Symptom.** Beside six tasks that read trimmed log from a hung store, 100-byte reads of the same `Client` took up to 9.6 s. After
the fix: 63 ms.

**Cause.** All reads of a session shared one first-in, first-out window of 16 MiB.

**Fix.** Reads of up to 16 KiB have their own window. A timeline with no outstanding read may send one beyond a full window, up to
32 MiB in all.

**Cost.** A session can have more reads outstanding. The node's memory budget still bounds their responses.

**Test.** `reader::tests::full_window_admits_small_reads_and_other_timelines`.

**Remainder, fixed later.** A large local read still waited behind large hung reads of its own timeline, or of 17 or more others. A late read
already probes its replica, and the answer has the replica's first local LSN. A waiting read at or above it is now marked as local, and such reads may
always have 4 MiB outstanding. `read_replica` sends the probe if its window is full. Test: `only_local_reads_pass_the_hung_reads_of_any_number_of_timelines`.
It was not run on real processes.

**Rejected.** An unbounded allowance could overflow the node's send queue of 64 MiB.
