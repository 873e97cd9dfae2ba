# A page server that crashed right after taking shards kept them for 60 s

**Found by.** A model tester of the pages part.

**Symptom.** Its followers took over after 60 s instead of 5.

**Cause.** A planned move followed by a crash looked like a takeover by a peer that is only cut off.

**Fix.** A takeover is contested only if the new owner had already been silent for three rounds, or was not probed. The case took 4 s.

**Cost.** After an urgent takeover between two servers that are cut off from each other, a shard can move once more.

**Test.** `server_that_crashes_right_after_taking_its_shards_back_loses_them_in_the_usual_time` in `core`.
