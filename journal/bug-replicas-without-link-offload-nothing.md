# Two replicas without a link offload nothing

**Found by** a model tester of the fixes to the catalog and the store. The fix in bug-silence-confirms-segments.md has caused it.

**Symptom.** One of three log nodes was down, and the others reached everything but each other. With budgets of 64 MiB, they refused appends after about 52 MB of
incomplete segments. 0.6.0 committed all 96 MB. No byte is lost, and the offloads resume with the link.

**Cause.** An offload frees bytes only after another log node has found the object. Receipts replace that answer only for complete segments.

**Fix.** A receipt worked only because both replicas upload the same segment. Now a node lists the objects for which it waits, and the other looks each up in its own store and adds a receipt.
That is the question and the answer of a cross-check, sent through the store, so it replaces the special case for uploads and also covers reads. A node on a copy of the store gets a receipt only from a member
that writes to that copy, or for an object that the original had.

| Option | Verdict |
|---|---|
| Undo the earlier fix | Rejected. It brings back a loss of acknowledged bytes. |
| The peer echoes a counter, and looks up no object | Rejected on paper. A misrouted PUT of the object would pass. |
| A node reads the lists while its own checks get no answer | Rejected on paper. An idle node checks once a minute, and passes behind a one-way cut. |
| Every node reads the lists of its dead peers | Rejected on paper. The loss of a rack would cost 1,800 GETs a second in the reference fleet. |
| **A node reads them while it has requests, or while no peer reports that it reaches the node** | Built. |

**Wrong guess.** At first a node listed a request only after a whole round of 6 s without an answer. The first offload then often missed its 10 s, and the writer was refused once. It now lists it as soon as no peer reports reaching it.

**Cost.** Nothing while a node has a link. Without one, it reads one object of each other log node about once a second, and a confirmation takes a few seconds.

**Test.** `replica_without_a_link_offloads_beyond_its_disk_budget`.
