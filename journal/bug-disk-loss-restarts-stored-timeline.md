# After the loss of every disk, a timeline with stored segments restarted empty

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too. It is outside the fault model, but the manual gives this procedure.
- **Symptom.** After a start with `--replace-generation` on three empty disks, reads returned nothing, health was `ok`, and an append committed at LSN 0, where the store had other bytes.
- **Cause.** Three empty replicas verified each other. Only a page server or the broker's memory could contradict them.
- **Fix.** A damaged disk verifies an empty log only if a verified peer has answered, or the store has no segment of the timeline. Otherwise it witnesses
  the end of the last segment and raises `log_lost` if its peers still lack it. A check during the start was rejected, because it would delay every disk replacement.
- **Cost.** A listing and a check of the first segment for each empty timeline of a damaged disk whose peers are unverified too. One intact peer ends the wait without the store.
- **Offloaded tails** prove a commit too. A process reads the index of each tail object of [every member](bug-disk-loss-ignores-tail-objects-of-peers.md) once,
  at four small requests each, 16 at a time. `timeline repair` gives those bytes up. It must be repeated if a replica reads its objects only afterwards.
- **What remains.** A timeline without a stored segment or an indexed tail object of a current member restarts empty: an object of 0.4.0 does not name its timelines. A replica of 0.4.0 verifies itself without the check.
  Beside `log_lost`, the nodes report `upload_late` for the segments that they lack.
- **Tests.** `loss_of_every_disk_stops_only_the_timelines_with_stored_segments`, `loss_of_every_disk_stops_a_timeline_with_an_offloaded_tail`.
- **Known issue.** `known_issue_loss_of_every_disk_restarts_a_timeline_without_a_stored_segment` shows the remainder end to end: after 100 committed bytes
  and the loss, all replicas become verified without an alarm, and an append commits at LSN 0. Without any object, a page server or a broker, such a timeline
  equals one that was never written, so any rule stops both or restarts both.
- **Attempt.** A damaged disk verified an empty log only after a verified peer's answer. In a simulation, the written timeline then stopped, and so did one that was
  never written, with no alarm, and `timeline repair` resumed neither. An alarm needs to know that every peer is damaged and not merely rebooted, which a state does not say,
  and an operator would have to repair each empty timeline. It was undone. That protocol change was not tried.
