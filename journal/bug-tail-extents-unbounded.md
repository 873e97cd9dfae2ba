# A tail gained one extent per tick

Found by a model tester of the object store paths.

**Symptom.** While an absent consumer held the disks above half of the budget, another timeline with small commits became
unreadable on every replica after 152 s. Each node wrote 19 tail objects a second, and rewrote the growing extent list each time.

**Cause.** Every tick offloaded whatever had arrived, nothing joined extents, and a read waited for one GET per extent.

**Fix.**

- A tail gains a further extent only from 1/16 of an equal share of the budget, or once its replica has used half of its allowance.
- A replica with over 16 extents merges them into one, and spares those that outweigh all later ones. At 128 it stops offloading.
  A longer list from 0.4.0 is merged in steps of 128, with or without disk pressure.
- A read covers at most 16 extents and returns that prefix.

**Cost.** A merge reads each input with one GET, and stores its bytes again. It takes one of the four slots for tail objects.

**Tests.** `lasting_disk_pressure_leaves_a_small_writer_few_extents_and_objects`, `read_of_many_extents_returns_a_prefix`,
`long_extent_list_is_merged_without_disk_pressure_and_despite_failures`.
