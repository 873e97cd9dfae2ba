# A recovery by root left files that the node could not open

- **Found by** a model tester, by reading.
- **Symptom.** `--recover-store` succeeded as root on the data directory of another user.
- **Cause.** It replaces the catalog cache and other private files, which then belong to root.
- **Fix.** Root is refused before it opens the disk if the catalog cache's directory belongs to another user. The error names that user.
- **Test.** `root_cannot_recover_from_the_data_directory_of_another_user`, which runs only as root.
