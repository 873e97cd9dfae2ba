# A node with the least descriptor limit refused every connection

- **Found by** one failure of `idle_connections_leave_descriptors_for_log_files`.
- **Symptom.** With `RLIMIT_NOFILE` 128, the node kept logging "64 file descriptors are open" after the idle connections had closed.
- **Cause.** Half of the limit was reserved. On 32 cores, a log node of a three-node cluster has 67 to 70 descriptors open without a client, 46 of them no connections.
- **Fix.** The reserve is half of what exceeds 48.
- **Cost.** Below a limit of 4,144, the reserve is up to 24 smaller.
- **Test.** `node_with_the_least_descriptor_limit_accepts_connections_beside_its_own_descriptors`.
