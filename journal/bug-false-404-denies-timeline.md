# Two false 404s denied an existing timeline

- **Found by** a model tester who reproduced the known bugs.
- **Symptom.** A node answered "does not exist" for a timeline whose batch no node had read yet.
- **Cause.** Two 404s, 5 ms apart, ended the chain for a lookup. Only a load also consulted a listing.
- **Fix.** The second 404 counts only if a listing omits the key too. A listed batch that GETs keep denying is a transient error. Its first
  text was "object ... does not exist", which read like a denial, and is reworded.
- **Cost.** One LIST, and its round trip, per confirmation of the head. Concurrent callers share it.
- **Test.** `listed_batch_that_every_get_denies_fails_a_lookup`.
