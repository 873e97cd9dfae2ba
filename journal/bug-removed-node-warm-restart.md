# A warm restart of a removed node deleted the only copy of a commit

- **Found by** a model developer, by reading.
- **Symptom.** The node started on its cached catalog, learned of its removal, and deleted its replicas without an alarm.
- **Cause.** The comparison ran only after a refused registration, and a warm restart does not register.
- **Fix.** A node that learns of its removal while it holds replicas reopens its disk, and every start of a removed node compares.
  It exits and keeps the disk if a commit is lost or a timeline has no verified quorum.
- **Cost.** The comparison's rare false alarm can now follow a warm restart too.
- **Tests.** `warm_restart_of_a_removed_node_reports_the_commits_that_only_it_holds`.
