# An overlapping `failover` dropped the linked timeline's slot

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** One command exited with 0, but `ingest` found no slot.

**Cause.** The link dropped the slot after every error but a store failure, including those that show another command at work.

**Fix.** No error drops the successor's slot. A conflict on a slot is retried, and a command that then finds the timeline adopts
it. It looks that timeline up before the lineage, so it no longer takes its own timeline for another server's.

**Cost.** A refused link leaves its slot, which the error names.

**Test.** `postgres::slots::overlapping_failovers_return_one_timeline_with_its_slot`.

**Rejected or open.** An advisory lock: a paused command would block its repetition.
