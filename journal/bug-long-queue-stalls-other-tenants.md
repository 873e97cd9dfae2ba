# One tenant's long queue stops other tenants' appends for seconds

**Found by.** A model tester of gateways and their clients.

**Symptom.** Beside about 110,000 small queued appends of one timeline, another tenant's one-byte append takes 1.3 to 3.4 s.

**Cause.** `TimelineQueue` keeps submitted and waiting requests in one `VecDeque`, and removes each cancelled or finished one from the middle, without yielding.

**Open.** No fix has been tried. Two queues would make each removal one at a front.

**Test.** `known_issue_each_cancelled_request_moves_all_later_ones`. It fails if no append is submitted.
