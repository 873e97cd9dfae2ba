# An excluded node did not return beside one cut link

- **Found by:** a model tester of replication.
- **Symptom:** An excluded node restarted while one peer was cut from it and from the writer. Two verified replicas that reached
  each other and the store did not commit until the cut ended.
- **Cause:** A return needed every peer, unless one was excluded or alive for no node. A peer that was alive for the third member
  was neither.
- **Fix:** One peer with sessions in both directions suffices after 4 s. A return is safe at any time, and a node that is alive
  for a reporter is not excluded again. The backoff in a minority still applies.
- **Cost:** The return voids the takeovers. If either end of the cut link then reboots, it stays unverified until the cut ends,
  while the other two replicas commit.
- **Test:** `member_that_misses_a_live_peer_returns_once_and_commits_with_the_other`. It replaces a test that required the wait.
