# Delivery stops at the memory limit while checkpoints fail

**Found by.** A model that collected the known bugs, from the runs in `page-memory.md`.

**Symptom.** No page server can write checkpoints. Once `memory_limit` is full, the largest timelines are not applied until one succeeds.

**Cause.** Only a checkpoint frees changes.

**No fix exists.** A writer may commit any amount of random data to distinct pages during the outage. Beyond the server's memory, two different
logs leave it in the same state, since it has no disk and cannot write to the store. It has then not applied one of them. Its choices are to
exceed its memory, to answer wrongly, or to leave the bytes on the log nodes, which it does. No data is lost, and delivery resumes by itself.

**Rejected without building them.**

| Idea | Why it is no fix |
|---|---|
| Receive and drop the bytes, and scan the log for each read | A read would transfer the whole backlog, so it misses its timeout in the same outage. |
| Spill to a local disk | It moves the limit, and page servers have no disk. |
| Refuse the writers | Commits must continue through a store outage. |

If only some servers cannot write, their peers take the shards, which has its own tests.

**Test.** `known_issue_delivery_stops_at_the_memory_limit_while_checkpoints_fail`.
