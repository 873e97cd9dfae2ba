# A resend with other bytes was acknowledged

Found by a model reviewer of the known bugs.

**Symptom.** A client of the log protocol drops a timed-out append, and sends its next record at that LSN. The replica kept the old bytes, appended the rest of the new ones, and acknowledged both.

**Cause.** `extend_log` skipped the overlap without a comparison, and the protocol did not say that sent bytes are final.

**Fix.** Each overlap is compared first. A difference gets `malformed`, and ends the session's election, because the acknowledgement of a pipelined append would cover it too.

My first plan compared only the cache. That holds 2 s, which is less than any timeout, so it would have missed the case itself. An older overlap is read from the disk, after its sync if necessary.
Later appends wait meanwhile, and each is checked again when it is released, since a vote may have come between.

**Cost.** One disk read for a resend of bytes that have left the cache. Other appends pay one comparison of LSNs.

**What remains.** The first append's own `flushed` can still arrive, and names only an LSN. The protocol now says which bytes it covers. Bytes that the replica has trimmed or offloaded are not compared.

**Tests.** `resends::`.
