# Two contents became three and stopped delivery

**Found by** a model developer, in 1 of 3,000 random schedules in the simulation.

**Symptom.** A faulty writer misled one replica. A lagging one had the first part of the other content, and copied the rest from the misled one. Nothing more was delivered.

**Cause.** Two replicas agreed on each byte, but a fetch compared only the whole range.

**Fix.** After a difference, a fetch also compares each prefix whose length is a power of two. Repeated fetches so find the first differing byte.

**Cost.** Up to four more checksum passes over a fetch, only after a difference. A faulty writer's committed record can mix its contents.

**Test.** `range_commits_if_each_of_its_parts_has_another_quorum`.
