# A client's hung reads blocked its reads of local bytes

**Found by.** A model tester of the clients.

**Symptom.** Beside six tasks that read trimmed log from a hung store, 100-byte reads of the same `Client` took up to 9.6 s. After
the fix: 63 ms.

**Cause.** All reads of a session shared one first-in, first-out window of 16 MiB.

**Fix.** Reads of up to 16 KiB have their own window. A timeline with no outstanding read may send one beyond a full window, up to
32 MiB in all.

**Cost.** A session can have more reads outstanding. The node's memory budget still bounds their responses.

**Test.** `reader::tests::full_window_admits_small_reads_and_other_timelines`.

**Rejected or open.** The client cannot tell which reads need the store. A large local read still waits behind large hung reads of
its own timeline, or of 17 or more others: `known_issue_hung_reads_of_many_timelines_delay_a_large_read_of_the_same_reader`. An
unbounded allowance could overflow the node's send queue of 64 MiB.
