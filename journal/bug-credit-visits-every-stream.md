# Each credit message visits every waiting stream

**Found by.** A model, in the profile of [a log node's overheads](log-node-overheads.md). **It is not fixed.**

**Symptom.** A session's catch-up takes time in the square of its streams, on the node's event loop. With 8 KiB of backlog in each, 50,000 streams took 2.7 s and 200,000 took 55 s (single runs of the state machine in a development build).

**Cause.** A credit of 2 MiB resumes the whole list, and each stream that it does not admit joins the list again.

**A wrong guess:** that it suffices to stop once the credit is below one live message. Large messages leave half of the window unused, so their credit never falls that low.
One queue that stops at its first blocked entry would let hung reads of the store block local streams.

**An attempt.** A waiting stream records its next message's size and class: live, large, or from the store. Each class is a queue, and a credit resumes the oldest first entry for as long as it admits one.
The 200,000 streams then took 0.55 s, and the simulation passed. But on a saturated machine the scenario `slow-checkpoints` failed in 2 of 9 runs, against 0 of 8 without the change.
In the one failure with logs, checkpoints timed out and the page server paused streams at its memory limit, which does not point to credit. The two builds still need a comparison on an idle machine.
