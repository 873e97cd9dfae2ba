# Uploads stop without a link between two replicas (partly open)

- **Found by** a model tester of the core, with a history check. Version 0.4.0 has it too.
- **Symptom.** Beside a dead replica, the other two had no link, or only one could connect to the other. Appends committed, and none of six segments was stored after 40 s.
- **Cause.** With one direction, the node that could not connect took the holder for absent. Each of its probes withdrew its own grant, which the holder needed for its quorum.
  With no link, there is no quorum for the lease.
- **Fix,** for one direction. A replica stands for the lease only while it hears a quorum. It could not win otherwise, so there is no cost.
- **Attempt,** for no link. A replica that heard no quorum uploaded without the lease after 15 s. In the simulation it stored one of ten segments in 80 s.
  By reading, each upload also awaits its verification by another node, which uses the same links, and that check is what keeps a bucket copy from causing a trim. The change was undone.
- **Tests.** `uploads_continue_beside_a_dead_replica_if_only_one_of_two_can_connect`, `known_issue_uploads_need_a_link_between_two_replicas`.
