# Two consumers with one claim replaced each other without end

**Found by.** A model tester of the known bugs.

**Symptom.** Both received every byte, and neither was fenced. By reading, a fenced consumer also still published `report_durable`.

**Cause.** Only a higher claim fenced. An equal one raised the counter, which a restart needs.

**Fix.** A refused subscription still raises the counter. An external consumer whose running stream is replaced is fenced, because only
another process can do that. A fenced stream publishes nothing.

**Cost.** Two processes that start together with one claim can fence each other.

**Test.** `external_consumer_is_fenced_by_a_successor_with_its_claim_and_then_releases_nothing` in `core`.
