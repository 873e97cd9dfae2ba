# Two replicas without a link offload nothing (open)

**Found by** a model tester of the fixes to the catalog and the store. The fix in bug-silence-confirms-segments.md has caused it.

**Symptom.** One of three log nodes was down, and the others reached everything but each other. With budgets of 64 MiB, they refused appends after about 52 MB of
incomplete segments. 0.6.0 committed all 96 MB. No byte is lost, and the offloads resume with the link.

**Cause.** An offload frees bytes only after another log node has found the object. Receipts replace that answer only for complete segments.

**Why it is open.** A receipt works because both replicas upload the same segment. They offload different ranges at different times, so one would have to list
its waiting objects in the store, and the other poll for them. That is a new protocol, and was not attempted. Undoing the fix would bring back a loss of acknowledged bytes.

**Test.** `known_issue_replicas_without_a_link_offload_nothing`.
