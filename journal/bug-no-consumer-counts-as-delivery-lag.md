# A timeline without a consumer counted its whole log as delivery lag

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has it too.
- **Symptom.** An idle fleet showed 10 MB of delivery lag in its metrics and in `timeline top`, which also warned of an incomplete view.
- **Cause.** The broker has no catalog, and expected a consumer's report on every timeline.
- **Fix.** A replica's registration has `has_no_consumer`, and is repeated when that changes. Version 0.4.0 rejects an unknown flag in a packed row, but ignores this field.
- **Cost.** A change to or from no consumer costs one registration per replica. The broker and one replica must run 0.5.0.
- **Test.** `timeline_has_delivery_lag_only_while_it_has_a_consumer`.
