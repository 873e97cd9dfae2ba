# A paused consumer got no `Fenced` after `set-consumer`

**Found by.** A model tester of consumers.

**Symptom.** After it resumed, it got only `SourceUnavailable`, and retried indefinitely.

**Cause.** Replicas fence only open streams. They refuse a later subscription as transient, because their own catalog may lag.

**Fix.** `LogConsumer` fences a stream when its catalog takes the timeline from its id.

**Cost.** None.

**Test.** `paused_consumer_is_fenced_by_a_consumer_change` end to end.
