# `init` could not link a log that ended in the padding of a WAL switch

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** A recovered server with every row was refused for removed WAL.

**Cause.** Replay of a switch ends in the next segment, and the checkpoint at the end of recovery removes the log's last one.

**Fix.** If the server lacks that segment, and its records show that only padding is missing, the successor starts at the next
segment.

**Cost.** That segment stays incomplete, so a recovery through it needs the predecessor's replicas.

**Test.** `postgres::records::log_that_ends_in_switch_padding_has_a_successor`.
