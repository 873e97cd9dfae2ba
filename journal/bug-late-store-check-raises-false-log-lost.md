# A late store check raised a false `log_lost`

- **Found by** a model tester who reviewed [the store check](bug-disk-loss-restarts-stored-timeline.md), of which it is a regression.
- **Symptom.** A node with a new disk was cut off during its check, while its peers committed and uploaded. It reported `log_lost` until the cut ended.
- **Cause.** The check compared the store with answers that predated the listing, and raised the alarm at once.
- **Fix.** It only records the commit and restarts the reconciliation, which raises the alarm if the new answers lack it too.
- **Cost.** A real alarm waits for those answers. The replica stays unverified meanwhile.
- **Test.** `stored_segment_raises_no_alarm_before_the_peers_answer_again`.
