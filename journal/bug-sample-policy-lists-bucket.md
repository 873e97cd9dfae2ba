# The sample policy let a writer list the whole bucket

**Found by.** A model tester, by reading. Reproduced on MinIO, with the policy on a session.

**Symptom.** A writer's credentials listed the bucket's root and `segments/`. The manual also named no KMS permission.

**Cause.** `s3:ListBucket` had no condition.

**Fix.** It requires the prefix `PREFIX/catalog/`. On MinIO, both listings now answer 403, a missing catalog key still answers
404, and `timeline append` and `timeline read` work. AWS and KMS were not tested. [Ceph's change to match
AWS](https://github.com/ceph/ceph/pull/68577) says that a missing key counts as the prefix there.

**Cost.** A store that ignores the condition for missing keys, as older Ceph releases do, answers 403. The client then fails with
that error.

**Test.** `sample_policy_grants_only_the_catalog_prefix` checks the manual's text.
