# The slow-store scenario failed once on an overloaded machine

`uploads_overlap_on_a_slow_store` reported 53 overflows at a load average of 90, with a saturated load generator.

After a stall, the generator offers all overdue records at once. The busy timeline gets 6.25 MiB/s and may buffer 8 MiB, so a stall
of over 1.3 s overflows it, whatever the fleet does. A model developer paused only the writer process: 0.5 s gave no violation, and
1.6 s gave 79 overflows, with an upload lag of 1 s. Neither the scenario nor the generator was changed.

In f17c6d4, a record that found the buffer full after such a stall waited for as long as the stall had lasted. That was undone, because it eased
every scenario: a model tester paused all log nodes for 2.5 s, which failed about 287 records, and none when the writer was also paused for 2 s.
