# A burst of uploads exhausted a low descriptor limit

- **Found by** a model tester of the last fixes. Version 0.4.0 has it too.
- **Symptom.** With `RLIMIT_NOFILE` 1,024 and segments of 8 KiB, log nodes exited with "Too many open files".
- **Cause.** Each S3 request has its own connection, and nothing tied their number to the limit.
- **Fix.** The requests that await a response, and each pool's idle connections, are limited to an eighth of it.
- **Cost.** At a low limit, requests queue within their timeout, also behind ones that hang.
- **Test.** `parallel_requests_use_an_eighth_of_the_descriptor_limit`.
