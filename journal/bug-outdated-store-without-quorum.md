# `restore-wal` trusted an outdated store while its newest timeline had no quorum

**Found by.** The model that fixed the PostgreSQL commands, from the source.

**Symptom.** It reported the end of a log although the log nodes knew a successor that `--store` lacked.

**Cause.** It asked the nodes only if a replica of the store's newest timeline reported a seal, so silence counted as no seal.

**Fix.** It asks unless a quorum denies the seal. It asks the replicas of the requested segment, which have just answered, so the
check adds no wait for a dead node.

**Cost.** One more catalog lookup for each poll during such an outage.

**Test.** `postgres::branches::outdated_store_is_detected_without_a_quorum_of_its_newest_timeline`.
