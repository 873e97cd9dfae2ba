# A false commit during two reboots stops the timeline (open)

**Found by** a model tester (known bugs), from the manual.

**Symptom.** While A and B reboot, a faulty writer announces a commit beyond the log to C. A and B raise `log_lost`, and wait for `timeline repair`.

**Why it stays.** No node can tell these runs apart:

1. The logs end at 500. A and B reboot, and a faulty writer tells C that 1,500 is committed.
2. A correct writer commits 1,500 on A and B, reconnects to C and tells it. A and B boot on copies of their disks from LSN 500.

The disks and messages are equal. Continuing in the first run means losing acknowledged bytes silently in the second, where an alarm is promised. A stop can
be undone, and a loss cannot. Telling them apart would need acknowledgements that the replicas sign and every client forwards. The replicas' acknowledgements to
each other do not help: in the second run C was disconnected and has none. Signatures would not either while writers of 0.4.0, which forward none, are correct writers.

**Attempt.** A replica's answer to a reconciliation left out a claim beyond its log. The first run then continued. In a simulation of the second, the replicas became verified
without the acknowledged bytes and without an alarm, which the unchanged code raises. It was undone.

`status` is critical with `log_lost`, whose remedy names the false commit and `timeline repair`.

**Test.** `known_issue_false_commit_during_two_reboots_raises_an_alarm`.
