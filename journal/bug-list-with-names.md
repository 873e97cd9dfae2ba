# A listing with names was unordered, and showed a repeated name as `unknown`

**Found by.** A model tester of PostgreSQL.

**Symptom.** `postgres list shop blog shop` kept that order, and waited 10 s for the first `shop`.

**Cause.** A second query of one timeline replaced the first.

**Fix.** The names are a sorted set.

**Cost.** None.

**Test.** `listing_has_each_requested_name_once_and_in_order` in `postgres`.
