# A faulty writer made the replicas diverge silently

**Found by** a model tester (known bugs), from the manual.

**Symptom.** A writer sent one replica other bytes for the same term and LSN. Reads depended on the replica, with health "ok".

**Cause.** Nothing compared content.

**Fix.** Each replica keeps a running CRC-32C of its last two terms with bytes, and sends them in its state. Replicas exchange states at every election and
catch-up. Different checksums of one range raise `segment_mismatch`, which stops trimming. A new kind of alarm would have ended the sessions of 0.4.0.

**Cost.** One more checksum pass over appended bytes, and 56 bytes per replica. The time was not measured.

**Remainder.** This detects and does not prevent: both contents are served. The checksums are in memory, so after a restart only the comparison of the stored
segment finds the difference. The bytes are the faulty writer's own.

**Tests.** `two_contents_of_one_term_raise_an_alarm_at_the_next_election`, `known_issue_two_contents_of_one_term_are_served_until_the_next_election`.
