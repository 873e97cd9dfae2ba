# A rebooted member waited for a dead joining node

- **Found by:** a model tester of request histories.
- **Symptom:** `node drain` was interrupted, its joining node died, and a member rebooted. The timeline stopped although all three
  members ran.
- **Cause:** Reconciliation needs the joining node's answer, and no log node ended an abandoned move before `replacement_timeout`.
- **Fix:** Once a joining or staying node of a move is excluded, the log nodes run a coordinator that only ends moves, each rack 2
  s after the previous one.
- **Cost:** Their probes, until the move ends.
- **Test:** `reboot_does_not_wait_for_a_dead_joining_node`.
- **Failed attempt:** Aborting moves of any age. In `holder_renews_its_lease_while_its_only_live_peer_keeps_moving`, eight aborts
  of moves whose coordinator was alive made uploads miss 30 s. A move must now be 4 s old, as any is that began before the
  excluded node failed.
