# One timed-out GET failed the store check, which stopped all cross-checks

- **Found by** a model tester of the real system under faults. No release has the bug.
- **Symptom.** After a 2 s outage, and with 10% of GETs timing out, no upload counted for 72 s.
- **Cause.** The check read up to 128 sampled segments and needed every answer at once. After a failed round, cross-checks wait for it.
- **Fix.** A sample whose read fails stays for the next check. Only the segment that the disk records must answer.
- **Cost.** If the failed read was that of the only lost segment, a restore shows one check later.
- **Test.** `unreadable_sample_fails_no_check_and_is_read_again`.
