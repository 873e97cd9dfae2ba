# Tiny offloads hid the refusal of a blocked writer

Found by a model tester who checked client histories.

**Symptom.** On full disks, a blocked append waited for its whole timeout with no cause, if any other timeline appended a little.

**Cause.** Every stored tail object counted as progress for 30 s, during which writers are only slowed.

**Fix.** An offload counts as progress only if at least 1/64 of the budget can be offloaded.

**Cost.** A writer that only smaller offloads would admit is told that it is blocked.

**Tests.** `offloads_of_a_small_writer_do_not_hide_the_refusal_of_others`.
