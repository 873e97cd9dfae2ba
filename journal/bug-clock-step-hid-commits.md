# After a clock step, an exact LSN lacked commits

**Found by** two model testers (retention and history).

**Symptom.** The nodes' clocks were an hour ahead for 3 s. Every later commit was missing from `timeline lsn`, with `is_exact`.

**Cause.** A window's end never fell, so it dated all later samples an hour late. A jump of over a day also deleted the stored windows.

**Fix.** `TimeRecord` compares the wall clock with the monotonic one. A step closes the window and hides the earlier ones. They return if the clock does within 5 minutes, and are deleted otherwise. Stored windows that overlap are ignored. The client takes the second lowest exact answer, so one clock that was behind cannot raise it.

**Cost.** A lasting step of over 250 ms, or a suspended machine, costs that node its commit times. Two exact answers that differ wait up to 2 s for the third.

**Test.** `answer_is_right_after_clock_steps_moves_and_repairs`, `clock_that_returns_from_a_jump_keeps_the_earlier_times`, `third_answer_does_not_raise_two_exact_ones`.

**Rejected.** A gap at each step is not enough. The window of a clock that was far behind overlaps nothing, sorts first, and gives too high a lower bound for all later times.
