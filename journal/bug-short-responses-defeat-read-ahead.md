# Short responses disable the read-ahead (open)

**Found by.** A model tester who reviewed the drain and flow control fixes. In 0.4.0 the slow readers fail instead.

**Symptom.** Beside 12 to 24 readers at 800 kbit/s, a fast read of 96 MiB of trimmed log took 8 to 14 s instead of 0.6 s, at 50 ms per store request.

**Cause.** The short responses of `bug-slow-readers-closed-as-stalled.md`. A client's pipelined reads are no longer adjacent once each is cut to 128 KiB, so none counts as sequential.

**Attempts.** The second is kept, because failed reads are worse than a slow one.

| Store reads are shortened | The fast read | 24 slow readers of trimmed log, one run |
|---|---|---|
| Never | 0.5 to 1.0 s in 5 runs | 13 fail |
| In the last eighth of a share, not its last quarter | 1.1 to 4.5 s in 4 runs | None fails |

**Cost.** By calculation, about 40 slow readers of trimmed log fill a share, instead of 70.

**Test.** `store_read_is_not_shortened_before_the_last_eighth_of_a_share`.

**Open.** `known_issue_store_read_is_too_short_for_read_ahead_in_the_last_eighth_of_a_share`. Why 12 slow readers can reach the last eighth was not examined.
Shortening only the responses of sessions that were slow to take one may work.
