# An interrupted `init` left a slot or an unnamed timeline

**Found by.** A model tester who reproduced the known bugs. Another suspected the slot from reading the code.

**Symptom.** After an unanswered catalog commit, a timeline existed that the error did not name. After a lost connection, a slot
retained all WAL.

**Cause.** The permanent slot preceded the timeline, whose id is random.

**Fix.** A temporary slot retains the WAL until the timeline exists. Each later error names the timeline and the command that
deletes it. A link ignores an empty, unlinked timeline beside one that has WAL.

**Cost.** A killed `init` can still leave an empty timeline, which retains nothing.

**Test.** `postgres::initialization::interrupted_init_leaves_no_slot_and_names_its_timeline`.

**Rejected or open.** An id derived from the server, which a repetition could find again: clones would share it.
