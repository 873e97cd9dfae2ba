# A slow store multiplied the reads of the identity marker

Found by a model tester of the contracts with S3.

**Symptom.** With reads of 600 ms, each node read the marker 85 times a second instead of 40, and over 300 times once the store throttled them.

**Cause.** Hedged reads had an interval of their own, and each caller of a failed or cancelled read then read by itself.

**Fix.** All reads share one interval. A read is one shared future, so it runs while any caller awaits it, and all its callers get its error. Electing a new leader after a failure was rejected
on paper: in an outage, one caller would fail every 25 ms, and the others would queue without a bound.

**Cost.** One failed read fails all the requests of its 25 ms.

**Tests.** `callers_share_checks_but_none_that_started_before_them`, `check_outlives_the_cancellation_of_its_first_caller`.
