# A crash before a confirmation discards an uncompared segment (open)

- **Found by** a model developer, by reading. Shown in the simulation only.
- **Symptom.** A replica flushes a segment and crashes before a peer has reported its commit. Its peers compare and trim the segment, and commit
  in a later term. On its return it truncates the segment. If the store has lost the object meanwhile, that was the last copy.
- **Cause.** The peers' term history no longer reaches those bytes. It is the same as in a run in which an intermediate term has replaced them,
  where their upload would store uncommitted bytes.
- **Not built.** A longer history only narrows this, because its length is limited. A proof needs the peers to keep and serve each trimmed segment's digest.
- **Test.** `known_issue_crash_before_a_confirmation_discards_an_uncompared_segment`. A crash 2 s later keeps the segment.
