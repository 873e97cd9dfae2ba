# A recovery lost backed-up tails of replicas that had moved

- **Found by** a model tester of the operator's procedures. Version 0.4.0 has the bug.
- **Symptom.** After a backup, a drain and a restore, 6 MB were listed as gone. The bucket had three copies, which the nodes then deleted.
- **Cause.** A node looked for lost extents only in its own tail objects, and the former members no longer referred to theirs.
- **Fix.** For extents that stay lost, `--recover-store` reads the indexes of all nodes, and copies the overlapping ranges to new objects of its own.
- **Cost.** A node with a lost object lists `tails/`. If an extent is in no object, it reads every index, in each pass.
- **Test.** `lost_extents_are_recovered_from_the_tail_objects_of_a_former_member`.
