# A timeline that was created while two members were down waited for the excluded third

- **Found by:** a model tester of the known issues.
- **Symptom:** Both replicas stayed unverified after their reboots, although the third member had been excluded before the
  creation.
- **Cause:** A new timeline starts with its takeover if the previously applied catalog had the exclusion. A starting process had
  no such catalog.
- **Fix:** The node's metadata gains `applied_exclusions`, which a start on an undamaged disk restores. An unwritten replica is
  normally not stored, and would pass for a new one. The batch that records an exclusion therefore stores those that include the
  excluded node.
- **Cost:** A scan of the replicas whenever the exclusions change, and one metadata write for each such unwritten replica.
- **Test:** `timeline_created_while_both_peers_are_down_inherits_the_exclusion`, and
  `timeline_created_before_an_exclusion_does_not_inherit_it_at_a_start`, which fails if unwritten replicas are not stored.
