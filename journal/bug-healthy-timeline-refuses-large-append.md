# Blocked timelines made a healthy one refuse large appends

**Found by.** A model tester of the clients.

**Symptom.** With 64 MiB blocked in a writer, each append of 1 MiB to an empty timeline failed with "no quorum".

**Cause.** In the buffer's last third, the limit of 1/64 of the free space also applied to a timeline that held nothing.

**Fix.** Such a timeline accepts one append that leaves 8 MiB free. If it still finds no space, `submit_data` times out with
`BufferFull`.

**Cost.** Blocked timelines can reduce the free space to 8 MiB with fewer appends.

**Test.** `log_client::timeouts::blocked_timelines_make_calls_wait_and_name_the_cause`.
`batch_writer_keeps_buffer_space_for_quiet_timelines` had asserted the refusal, and now expects 76 MiB instead of 64.
