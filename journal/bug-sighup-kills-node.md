# SIGHUP killed a node

- **Found by:** a model tester of the known bugs.
- **Symptom:** Log nodes, page servers and brokers died without a handover or a log line.
- **Cause:** The signal had no handler.
- **Fix:** It acts as SIGTERM, unless the process started with it ignored.
- **Cost:** None.
- **Test:** `sighup_shuts_a_node_down_unless_its_parent_has_ignored_it`.
