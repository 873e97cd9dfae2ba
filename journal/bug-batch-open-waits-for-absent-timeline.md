# One unknown id blocked a `BatchWriter`'s other openings

- **Found by** a model tester of the clients.
- **Symptom.** In a store outage, none of three existing timelines opened beside an unknown one.
- **Cause.** The ids shared a lookup, which released none until all were answered.
- **Fix.** An election starts as soon as the catalog has its timeline. It costs one hash lookup per changed timeline.
- **Test.** `absent_timeline_delays_no_other_opening_in_a_store_outage`.
