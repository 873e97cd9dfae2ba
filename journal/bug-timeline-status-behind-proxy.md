# `timeline status` showed no replica behind a proxy

**Found by.** A model tester of the clients and connectors.

**Symptom.** With healthy log nodes behind haproxy, `timeline status` said `unknown` and "no answer within 700ms", and `--check` failed.

**Cause.** A client needs 1.5 s to recognize a silent proxy and use gRPC, and the diagnosis waited 700 ms. A failed append's diagnosis had the same fault.

**Fix.** The diagnosis waits that much longer for a node that has answered its gRPC health call. A dead or paused node still takes 700 ms.

**Cost.** Up to 1.5 s for each diagnosis behind a proxy, or beside a node whose event loop is stalled.

**Test.** End-to-end `timeline_status_shows_a_replica_behind_a_proxy`.
