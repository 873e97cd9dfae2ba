# A Python client stopped for good when its first certificate expired

**Found by.** A model tester of the clients.

**Symptom.** After `certs create --renew`, every reconnection presented the expired certificate. Node had the same mistake.

**Cause.** The files were read once, for channels that lived as long as the client.

**Fix.** In Python and Node, a retry after `unavailable` takes the next address on a new channel, which shares no connection with the old one. It reads the files again.

**Cost.** A handshake for each move. No standby connection is kept.

**Test.** `test_retry_reads_the_current_certificate` in `clients/python`.
