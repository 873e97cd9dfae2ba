# A fence that a mixed fleet had refused sealed the timeline later

- **Found by:** a model tester of the upgrade.
- **Symptom:** `postgres fence` with a writer certificate was refused, and commits continued. The upgrade of the last replica of
  version 0.4.0 then sealed the timeline.
- **Cause:** That replica had granted the vote, and the new version completes every seal that it has voted for.
- **Fix:** `Client::seal_timeline`, and so the command, refuses before it sends a vote.
- **Cost:** None.
- **Test:** `client_refuses_a_seal_with_a_writer_certificate_without_asking_a_replica`.
- **Not fixed:** A client of version 0.4.0, or a direct call of `BatchWriter::seal_timeline`, still sends the vote. A promise
  cannot be withdrawn, and a replica that did not complete the seal would refuse every writer permanently.
  `known_issue_seal_that_one_replica_has_permitted_completes_although_the_others_refused_it`.
