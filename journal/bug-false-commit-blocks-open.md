# A reported false commit blocked every opening

**Found by** a model tester (known bugs), and by seed 10336 of the simulation's faulty writer.

**Symptom.** One replica believed a false commit, reported it and died. Its verified peers raised `log_lost`, and no writer could open.

**Cause.** One peer's report counted as proof of a commit in elections.

**Fix.** A vote names only commits that two replicas, a page server or a stored segment prove. Two verified replicas hold every real commit, so their election
refutes the rest. Reconciliation still uses every report, so two lost disks raise the alarm as before.

**Cost.** No alarm is raised if one replica dies, the only other holder of a commit loses it without a reboot, and the survivor has only one report of it. That
needs a rollback of memory and disk together, which is outside the fault model.

**Test.** `false_commit_that_a_dead_replica_has_reported_blocks_no_opening`.
