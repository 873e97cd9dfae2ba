# One new timeline makes a hibernating group forget its state transfer

**Found by** a model tester of the catalog.

**Symptom.** One member is dead, and another has lost its disk. While both are excluded, a timeline is created on the same three nodes. The group's idle timelines then stay unverified on the empty disk.

**Cause.** With two excluded peers, `Exclusion::find` returns `None`. `create_idle_replica` takes that for no due state transfer, and `add_replica` discards the group's. The survivor cannot repeat it with an unverified peer.

**Fix.** While both nodes of a group's state transfer are excluded, only a replica with that state transfer joins the group. A timeline that is created during that exclusion inherits it, whether or not
the third member is excluded too. Any other replica stays awake, which also corrects `may_hibernate`.

**Wrong guess.** At first any state transfer counted whose node was still excluded. Nine seeds of the simulation then had a replica that never hibernated: after a move, a group's state transfer can name a dead former member.

**Cost.** Such a replica stays awake until one of its peers returns.

**Test.** `creation_beside_two_excluded_members_keeps_the_state_transfer`.
