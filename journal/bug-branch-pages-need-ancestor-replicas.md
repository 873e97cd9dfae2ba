# Inherited pages needed the replicas of an ancestor

**Found by** a model tester of retention and branches.

**Symptom.** After a branch with pages had lost its three disks, its healthy child served no inherited page. `timeline repair` never resumed that branch either, because the page server did not answer its query.

**Cause.** The page server read the bytes before a fork from the branch's replicas, although the store has all of them. A child reached that read through its parent's current page, and returned the error of that shortcut.

**Fix.** `read_chunk` reads inherited bytes from partial segments, and asks the replicas only if that fails. A failed shortcut falls back to the layers. **Cost.** The page server sends those store requests instead of a log node.

**Test.** `branch_with_pages_loses_its_disks_and_is_repaired_while_its_child_serves_pages`.
