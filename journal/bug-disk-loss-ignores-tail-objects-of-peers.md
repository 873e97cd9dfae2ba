# After the loss of every disk, a timeline that one replica had offloaded restarted empty

- **Found by** a model tester who reviewed [the search of tail objects](bug-disk-loss-restarts-stored-timeline.md), which was incomplete.
- **Symptom.** Only one node was under disk pressure. After the loss it reported `log_lost`, but its two peers became verified and committed an append at LSN 0.
- **Cause.** A replica read only the tail objects of its own node, so the two that had offloaded nothing formed a quorum.
- **Fix.** The check reads the tail objects of every member. A node keeps those of its earlier generations while any of its replicas is unverified.
- **Cost.** A process reads each index of each such member once, and one member at a time. After the loss of many disks, empty timelines wait that much longer.
  One intact peer still ends the wait without the store. The objects of a former member are not read.
- **Test.** `loss_of_every_disk_stops_a_timeline_that_one_replica_has_offloaded`.
