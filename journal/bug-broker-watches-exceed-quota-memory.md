# Broker watches took several times the memory that their quota allows

**Found by.** A model tester of the broker part.

**Symptom.** 100 watches of 10,000 timelines took 504 MiB, or 530 bytes for each registration instead of 130.

**Cause.** A watch holds a client's state in the broker, which no quota counted.

**Fix.** A watched timeline counts as five registrations. The case now keeps 21 watches in 115 MiB. Each publisher of a watched timeline adds at least 128 bytes,
so the weight is below the worst case. It is the highest that lets one tenant watch 200,000 timelines at the default quota.

**Cost.** A tenant that watches over 210,000 timelines through `Watch` needs a higher `max_registrations`.

**Test.** `watched_timeline_counts_as_five_registrations_until_its_watch_ends`.
