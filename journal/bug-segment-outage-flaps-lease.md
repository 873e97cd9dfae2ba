# A lease flapped while only segment PUTs failed

Found by a model tester of the object store paths.

**Symptom.** With 503 for every PUT below `segments/`, one lease moved back and forth every 4 s.

**Cause.** A candidate judged its store by a write below `probes/`.

**Fix.** It writes `segments/probes/node-ID` instead, and then deletes it.

**Cost.** One DELETE per successful probe: at most one a second per node, and only while a segment is late.

**Tests.** `outage_of_the_segment_prefix_does_not_flap_the_lease`.
