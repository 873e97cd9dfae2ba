# A session token was written to the logs

**Found by.** A model tester of the broker part.

**Symptom.** S3's `ExpiredToken` answer repeats the token, and errors had the whole body.

**Cause.** The error of `object_store` was printed unchanged.

**Fix.** The text ends after the answer's message.

**Cost.** Errors lack the store's request id.

**Test.** `error_omits_the_session_token_that_the_store_repeats` in `remote-store`.
