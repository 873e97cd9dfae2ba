# The slow-store scenario failed once on an overloaded machine

`uploads_overlap_on_a_slow_store` reported 53 overflows at a load average of 90, with a saturated load generator.

After a stall, the generator offers all overdue records at once. The busy timeline gets 6.25 MiB/s and may buffer 8 MiB, so a stall
of over 1.3 s overflows it, whatever the fleet does. A model developer paused only the writer process: 0.5 s gave no violation, and
1.6 s gave 79 overflows, with an upload lag of 1 s.

After a stall of 100 ms or more, a record that finds the buffer full now waits for at most the stall's duration, which is the time that the
generator has taken from the fleet. Every record is still offered, and its latency counts from its due time. Classes with `allow_overflow`
do not wait. The scenario and the checker are unchanged.

Tests: `stalled_load_generator_overflows_no_buffer`, and `stalled_fleet_overflows_the_buffer` for the opposite case.
