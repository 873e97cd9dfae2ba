# Health was ok while a broker refused a node's timelines

**Found by.** A model tester of the broker part.

**Symptom.** The broker had no registration and nothing was trimmed, but `status` said ok.

**Cause.** A refusal only raised a counter.

**Fix.** The router keeps each node's last refused session or registration for 13 s, which covers the client's retry. It is the finding
`broker_refused`, also for an external consumer.

**Cost.** Up to 1,024 entries in the broker. A tenant whose consumer exceeds its share of a quota makes the fleet degraded.

**Test.** End-to-end `refused_registration_is_shown_until_it_ends`, and `refused_session_is_listed_until_the_refusals_stop` in `core`.
