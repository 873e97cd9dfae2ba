# Failing openings starved a timeline's appends at a gateway

**Found by.** A model tester of the change that lets [openings overtake appends](bug-opening-waits-behind-old-writer.md).

**Symptom.** Four standbys repeated `OpenTimeline` with `previous_term = 0`, which always fails, at a gateway that had just restarted. The writer's appends through that gateway did not commit.

**Cause.** A gateway without an opening needs an election to refuse such a request. `Open` requests preceded all appends, and one was always queued, so the writer's resumption never started.
Requests with an unknown term, or cancelled ones, could do the same at a gateway that has an opening.

**Fix.** After an election for an `Open` request has failed or was cancelled, the next one waits until the queued appends have made progress: one commit, or the end of one append.
The resumption also lets the gateway refuse earlier terms without an election. Remembering the term of the refusal would have covered neither unknown terms nor cancellations.

**Cost.** A successor that follows a failed election waits for one resumption and one commit of the old writer, but not for its backlog. If that append is stuck, both fail after the gateway's timeout, and the successor repeats its request.

**Tests.** `append_commits_between_failing_openings` and `opening_after_a_failed_one_starts_once_the_append_has_ended_without_a_commit`.
