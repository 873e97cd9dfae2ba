# A page server waited for log nodes at their old addresses

- **Found by:** a model tester of the changes to the object store. Version 0.4.0 does not have the bug.
- **Symptom:** After a start of the whole fleet at new addresses, the page server never became ready.
- **Cause:** It waits for a log node to confirm its store, but applied the registrations of the log nodes only once one of them
  had verified those.
- **Fix:** Each round of the wait refreshes the catalog as a registration does. The server has loaded its whole catalog from that
  store, so it trusts nothing new.
- **Cost:** A few store requests per round.
- **Test:** `waiting_page_server_finds_the_log_nodes_at_their_new_addresses`.
