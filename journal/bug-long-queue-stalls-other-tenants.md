# One tenant's long queue stops other tenants' appends for seconds

**Found by.** A model tester of gateways and their clients.

**Symptom.** Beside about 110,000 small queued appends of one timeline, another tenant's one-byte append takes 1.3 to 3.4 s.

**Cause.** `TimelineQueue` keeps submitted and waiting requests in one `VecDeque`, and removes each cancelled or finished one from the middle, without yielding.

**Fix.** Submitted and waiting requests have separate queues, and leave only at their fronts. In one run of the tester's script on a loaded machine, the longest append fell from 5.9 s to 0.1 s.
An election still visits each queued request once.

**Cost.** A second small allocation for each open timeline.

**Tests.** `cancelled_request_moves_no_later_one` and `mismatch_between_matching_repetitions_leaves_their_order`.
