# One shard's slow keys slowed the writers of all shards of its page server

**Found by.** A model tester of the core. No release had it: it came with [the backpressure beyond capacity](overload-beyond-capacity.md).

**Symptom.** The store left one shard's PUTs unanswered until its timeline paused. The other timelines' commits then took up to 28 s, and rising.

**Cause.** Any lasting pause, and any old checkpoint, made the server signal while some other write succeeded. Log nodes slow all of a server's shards, and that cannot end such a pause.

**Fix.** The test that tells a failing store from a slow one now also runs for each shard. A shard whose own writes fail, with none stored for 10 s, counts for neither its pause nor its checkpoint's age.
The tester's slowest commit fell from 22.7 s to 1.5 s.

**Wrong guess.** That ignoring its pause would suffice. The forecast still saw its checkpoint's age, and commits took 24.5 s.

**Cost.** That shard's writers are no longer slowed, so its log grows on the log nodes as in an outage. All writers can still be slowed for the first 10 s.

**Test.** `shard_whose_own_writes_keep_failing_slows_no_writer_while_other_writes_succeed`.
