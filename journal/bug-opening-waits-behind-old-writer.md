# A writer above its write rate cannot be fenced through its gateway

**Found by.** A model tester of gateways and their clients.

**Symptom.** Five successors in a row fail after 10 s each, while the old writer keeps committing. One opens at once through another gateway.

**Cause.** `select_step` lets an `Open` wait until every earlier append has committed. Those commits count as progress, so the gateway never answers `unavailable`.

**Fix.** `Open` requests have their own queue, and wait only for an election in progress, or [after a failed one](bug-failing-openings-starve-appends.md) for one commit. The old writer's appends then get `fenced`, or resume if the opening fails or is
cancelled. The tester's successor now appends within a second.

The libraries first send `previous_term = 0`, which is meant to fail. An election for it would discard the old writer's buffer, and a standby that polls would do so
each time. A gateway whose opening has a higher writer term therefore answers `fenced` itself, which also saves one election for each opening.

**Cost.** An append that is in flight when a successor opens now fails with `fenced`, where it used to commit first. It always could at another gateway.
The term that such a `fenced` names can be below the latest, which costs the caller one more attempt.

**Tests.** `successor_overtakes_submitted_and_waiting_appends_and_fences_them`, which replaces a test of the old order, `opening_after_an_earlier_term_fails_without_interrupting_the_writer`,
`appends_resume_after_a_failed_or_cancelled_opening` and `cancelled_append_ends_its_resumption_and_no_opening`.
