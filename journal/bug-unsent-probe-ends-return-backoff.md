# An unsent probe ends a page server's backoff

- **Found by** `server_that_cannot_claim_does_not_take_its_shards_back_at_once`, which failed in CI, and in 8 of 40 parallel runs.
- **Symptom.** A server whose manifests were refused took its shards back a second after it had lost them.
- **Cause.** The failing claims suspended the requests of their prefix, the store probe's included. Two such probes counted as a failure that probes show, which ends the backoff.
- **Fix.** A probe of the checkpoints is repeated until it is sent.
- **Cost.** A denial of the whole prefix can take longer to show in the probes. If it ends before they show it, the shards return after the backoff.
- **Test.** The same, unchanged.
