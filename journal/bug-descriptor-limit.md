# Cached file handles exhausted the descriptor limit

Found by a model tester in an earlier check of the log nodes.

**Symptom.** With `RLIMIT_NOFILE` at 128, which a start accepts, a node with 80 log files exited with "Too many open files".

**Cause.** The log store cached up to 128 read handles, whatever the limit.

**Fix.** The cache takes at most 1/16 of the limit.

**Cost.** Below a limit of 2,048, files are reopened more often.

**Tests.** `node_with_the_least_descriptor_limit_keeps_few_log_files_open`.
