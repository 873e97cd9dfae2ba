# A removal retired a node with the only copy of a segment

- **Found by** a model developer, and shown by a model tester of the segment comparisons.
- **Symptom.** A node could not read `segments/`, and the store lost an object. `node remove` completed, and the bytes were left in `detached/` of a node that could not start again.
- **Cause.** A drain ended with the last move, and no report mentioned uncompared segments.
- **Fix.** On request, a node's report lists the timelines with such segments, in its log or detached. `node drain` and `node remove` wait until there are none.
  A draining node without a store lets its peers look for them, so that it can still be removed.
- **Cost.** A drain fails at `--stall-timeout` if the running node is suspended, has a mismatch, or has no store and a segment that begins in a tail
  object. A frozen node delays it by 5 s. A node that does not answer the first request is not waited for.
- **Test.** `removal_waits_until_the_store_has_the_segments_of_the_leaving_node`.
