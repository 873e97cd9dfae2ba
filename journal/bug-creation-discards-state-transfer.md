# One new timeline makes a hibernating group forget its state transfer

**Found by** a model tester of the catalog.

**Symptom.** One member is dead, and another has lost its disk. While both are excluded, a timeline is created on the same three nodes. The group's idle timelines then stay unverified on the empty disk.

**Cause.** With two excluded peers, `Exclusion::find` returns `None`. `create_idle_replica` takes that for no due state transfer, and `add_replica` discards the group's. The survivor cannot repeat it with an unverified peer.

**Open.** A replica may join only if it has the group's state transfer, or that node is no longer excluded. By reading, `may_hibernate` has the same mistake.

**Test.** `known_issue_creation_beside_two_excluded_members_discards_the_state_transfer`.
