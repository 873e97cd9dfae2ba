# A node with a wrong region waited forever

- **Found by** a model tester who reproduced the known bugs, against a mock of S3.
- **Symptom.** The store answered 400 `AuthorizationHeaderMalformed` or 301 `PermanentRedirect`. The node logged "waiting for the
  object store" and never exited.
- **Cause.** Every status without a case of its own was a transient `StoreError::Request`.
- **Fix.** Both answers are the permanent `StoreError::WrongRegion`, which names `AWS_REGION`. A running node treats it like a 403.
- **Cost.** `object_store` reveals the redirect only in its error text, so the test guards that text across upgrades.
- **Test.** `wrong_region_is_permanent_and_names_the_setting`.
