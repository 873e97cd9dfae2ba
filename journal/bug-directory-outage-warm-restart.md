# A warm restart failed during a directory store's outage

- **Found by:** a model tester of the object store.
- **Symptom:** With the volume absent, the node exited with "invalid store settings".
- **Cause:** Opening the store created and resolved its directory, and the check of its permissions was fatal.
- **Fix:** A node whose disk has used the location opens it without accessing it. The permission check only warns, and delays the
  start by at most 1 s.
- **Cost:** That check is not repeated until the next start. A path that contains `..` is still resolved at the start.
- **Test:** `warm_restart_serves_while_the_directory_of_its_store_is_absent`.
