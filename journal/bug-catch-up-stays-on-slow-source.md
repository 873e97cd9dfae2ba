# A page server that caught up stayed on one slow source

**Found by.** A model tester who reviewed the fixes for slow links and memory. It was a regression from 0.4.0.

**Symptom.** With one log node at 16 Mbit/s and a backlog of 64 MiB, `page get` waited 35 s beside two fast replicas.

**Cause.** Since slow frames count as activity, such a primary stayed responsive, and a responsive primary that catches up was never hedged.

**Fix.** A frame that stays incomplete for `source_suspicion_timeout` marks its link as slow. The lease stays, and the standby is asked too, unless
its own link is slow. A standby whose link was slow earlier needs the hedge budget.

**Cost.** A consumer whose own link is slow hedges once per standby session in vain, and then only within the budget.
In one run each, 48 MiB at 16 Mbit/s took 31 s instead of 28, and 4 MiB at 2 Mbit/s took 18 s as before.

**Test.** `catch_up_leaves_a_primary_with_a_slow_link_only_for_a_faster_standby`.
