# `timeline top` counts a branch's inherited bytes as lag (open)

**Found by.** A review of the known bugs.

**Cause.** A branch's `uploaded_lsn` starts at the fork's segment, and reports lack the fork.

**Test.** `known_issue_ranking_counts_the_inherited_bytes_of_a_branch`.
