# A pause of a fenced stream was lost

**Found by.** A model tester, by reading.

**Symptom.** After `change_claim`, the stream delivered although its caller had paused it.

**Cause.** The fenced state ignored the pause, and the new claim made the stream active.

**Fix.** The stream keeps the requested state, and returns to it.

**Cost.** None.

**Test.** `consumer::tests::fencing::pause_of_a_fenced_stream_applies_under_its_next_claim`.
