# Tail recovery repeatedly fenced a writer on a slow link

**Found by.** A model tester of the clients.

**Symptom.** 4 MiB at 3 Mbit/s had not committed after 92 s, 9 terms and 34 MB. After the fix: 33 s, term 1, 12 MB.

**Cause.** A node counted only complete frames as a writer's activity.

**Fix.** The progress of a slow frame counts too. It also raises the limit for a busy session's idle timeline from 7 to 120 times
`tail_recovery_timeout`, because the timeline's request may be behind that frame.

**Cost.** A tail that no two replicas can prove committed stays open for up to 120 s while its writer keeps sending slowly.

**Test.** `log_node::tests::silent_writer::writer_is_not_fenced_while_its_frame_arrives_unless_that_takes_minutes`.
