# A fence that a mixed fleet had refused sealed the timeline later

- **Found by:** a model tester of the upgrade.
- **Symptom:** `postgres fence` with a writer certificate was refused, and commits continued. The upgrade of the last replica of
  version 0.4.0 then sealed the timeline.
- **Cause:** That replica had granted the vote, and the new version completes every seal that it has voted for.
- **Fix:** `Client::seal_timeline`, and so the command, refuses before it sends a vote. A client of version 0.4.0 still sends it, and
  a promise cannot be withdrawn. So a replica permits that seal while a member of the timeline runs 0.4.0, and the command succeeds.
  A replica that has not heard a member since its start answers `unavailable`, which is no definite refusal.
- **Cost:** Until its three replicas are upgraded, a tenant can seal its own timeline, as one vote on 0.4.0 already let it.
- **Tests:** `client_refuses_a_seal_with_a_writer_certificate_without_asking_a_replica`, `seal_of_a_tenant_is_denied_only_if_no_member_can_grant_it`.
