# An excluded node waited for a former peer

- **Found by:** a model tester of replication.
- **Symptom:** After a pause, a node stayed excluded although all members of its timelines reached it.
- **Cause:** It counted every node with which it had ever shared a timeline. A drained and stopped one was reported failed by
  nobody, because the others had restarted and forgotten it.
- **Fix:** A node counts the timelines that it shares with each peer. Its return and its deferred sessions wait only for current
  peers. The racks of silent former peers no longer count against the exclusion of a current one.
- **Cost:** An isolated node without timelines that reaches the store now returns, and may be excluded again, at intervals that
  double up to 512 s.
- **Test:** `return_does_not_wait_for_a_former_peer`.
