# A replacement briefly makes its joining node refuse appends

- **Found by** a model tester who reviewed the fleet fixes.
- **Symptom.** Each copy of a checkpointed segment of 60 MiB made a node with a budget of 64 MiB report `appends_refused` for about a second. No append failed.
- **Cause.** [Only bytes that cannot be offloaded must fit](bug-large-replica-blocks-replacement.md), but a copy reaches the disk before it is offloaded.
- **Fix.** Above 9/16 of the budget, a joining replica fetches nothing while 1/32 of the budget in its tail awaits an offload.
  It does not pause if offloads fail, or if the other members form no quorum.
- **Cost.** Such a copy proceeds at the speed of its offloads. Segments below 1/32 of the budget never pause.
- **Test.** `joining_replica_awaits_its_offloads_unless_commits_need_it`.
