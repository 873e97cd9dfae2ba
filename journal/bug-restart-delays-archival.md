# Each restart began `archive_after` again

Found by a model tester of the log nodes.

**Symptom.** After a rolling restart, an idle timeline was stored after 70 s, with an `archive_after` of 60 s.

**Cause.** A start took its own time for that of the last commit.

**Fix.** The bytes that a start finds are due after half a step, and half a step more for each earlier member. The last member is due after 8 of 10 steps, so it is
in time even if it restarts just before. Storing the commit's wall time was rejected: it changes the format, and trusts a clock across a reboot.

**Cost.** After a restart, a timeline that stays idle for 15 to 45 s gets a partial segment that a later append might have made unnecessary.

**What remains.** A replica that has joined by a move still counts from its copy. The other two members store the bytes in time.

**Test.** `last_bytes_are_stored_in_time_across_a_restart_of_all_members`.
