# What a fault excuses, and how stalls are measured

## Problem

A run in which segments waited 34 to 53 s behind a 200 ms store had no `late_upload`. Each liveness rule had its own
list of excusing faults, and each list asked only whether a fault touched a node that the timeline had ever had.

| Rule | Was excused by | Is excused by |
|---|---|---|
| Upload | Any fault on two replicas, slow stores included, or on any broker | No two replicas that reach the store and one broker |
| Upload of a deleted timeline | Never checked | The same, until the deletion |
| Commit | Any fault on the writer or two replicas; a store fault on new or moved timelines; `allow_refusal` | The writer reaches no two replicas; `allow_refusal` only near a refusal, or while trimming is held up |
| Delivery | Any fault on two replicas or on a page server that it ever had | No current page server reaches two replicas, or has the store for a claim that it needs |
| Failed read | A fault on any one of its nodes | An outage of what that kind of read needs, and no 10 s without one |
| Overflow | Any fault in the fleet | A commit outage of that timeline |
| Fenced | Any earlier fault on the writer | A rival writer, until a later opening has reached every replica |
| Short read | Never seen: only the returned bytes were compared | Nothing |

## Options

Patching each list would have kept five definitions of "works". Instead the run is cut at every fault boundary and
placement change, and each promise is one predicate over the links and store access that remain. The predicates run only
for a wait that is already too long, or for a failure.

The first rule for fencing ended with the next opening, and seed 5 of `mixed` broke it: a writer that had been paused
right after its rival opened three timelines and was fenced within 400 ms. An election needs only two replicas, so the third
can still hold the dead rival's higher term, and the writer gives up when it hears of it. That cause is inferred from the
writer's code, because the evidence does not record promises.

A cap on a link's bandwidth still counts as an outage, because the evidence does not say whether the load fitted into it.

## `worst_stall_ms` of 51 s beside a series that peaks at 9 s

The first guess was a fault in merging histograms. But both figures come from the same samples, and on version 0.2.0 they
were equal under overload (8,323 ms), under random faults (5,177 ms) and with a page server paused for 51 s (51,380 ms).
In that last run, sorting the CSV's `max_ms` column as text gives 9,895.935 as its largest value. That reproduces the
observation. The original run's files were not available, so this is the likely cause and not a proven one. A test
now holds the two figures equal.

## The read stall

A percentile over uniformly timed reads hides a short stall: 30 ms is 0.2% of a 13 s fault. So a sample of the timelines
reads a page at its acknowledgements, and the statistic is that of the failover stall: each timeline's worst, then p99.
With a whole rack of the small fleet frozen, it was 6,455 ms beside a failover stall of 6,291 ms.

A maximum grows with the period, so the calm stall is null unless an equally long period fits before the first fault. The
full-size faults therefore start at 35 s instead of 20 s.
