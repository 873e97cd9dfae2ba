# A rebooted or joining replica of a busy timeline stayed unverified

- **Found by:** a model tester of request histories.
- **Symptom:** With 10 ms syncs and 2,000 appends a second, a rebooted replica was unverified until the writer stopped, and `node
  drain` did not end.
- **Cause:** Reconciliation needs two peers' answers, but the donor changed only after a miss or at the end of its log. A fetch
  returns synced bytes, while the donor's state includes pending ones, so every fetch advanced and none reached the end.
- **Fix:** The peers are asked in turn until the reconciliation has enough answers. So they are while a takeover is due, whose
  donor could be a joining node instead of the partner.
- **Cost:** While an answer is missing, a slow peer gets every other fetch.
- **Test:** `rebooted_replica_of_a_busy_timeline_is_verified`, `joining_replica_of_a_busy_timeline_is_verified`.
