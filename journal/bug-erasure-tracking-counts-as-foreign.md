# `erasure-tracking` kept a data directory readable by others

- **Found by** a model tester of the segment comparisons. No release has the bug.
- **Symptom.** A start left a used data directory at mode 755.
- **Cause.** The list of a node's own names lacked the new file, so the directory counted as shared.
- **Fix.** The list has it.
- **Test.** `start_makes_a_used_data_directory_private`, which fails for any unlisted entry of a real directory.
