# A client's later call cancelled its seal

**Found by** a model tester, from reading.

**Symptom and cause.** A `Client` runs one election per timeline. A second `seal_timeline` or `open_writer` replaced a running seal, which failed with `Fenced`.

**Fix.** They wait for that seal, within their own timeouts. It has no other cost.

**Test.** `later_calls_of_one_client_do_not_cancel_its_seal`.
