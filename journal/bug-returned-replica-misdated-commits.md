# Replicas that left and returned gave an exact LSN that was too low

**Found by** a model tester (retention).

**Symptom.** After two nodes were drained and got their replicas back, a third of the branches at a time in between lacked 5,000 bytes.

**Cause.** A series did not record its replica's removal, so the absence looked idle.

**Fix.** A removal adds a sample with an unknown end, which is late until the next verified sample.

**Cost.** One sample for each move.

**Test.** `returned_replicas_do_not_date_the_commits_of_their_absence`, `answer_is_right_after_clock_steps_moves_and_repairs`.
