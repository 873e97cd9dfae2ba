# `store verify` reports missing bytes of a branch that is created while it runs

- **Found by** a model tester of the operator's tools.
- **Symptom.** "no intact object has LSN 0 to 1000" on an intact store, in a third of the runs beside 20 creations a second.
- **Cause.** The timelines came from a fresh catalog, and their objects were located with the client's older one, which lacked the branch's entry.
- **Fix.** Every step uses the catalog that the check has loaded. **Cost.** None.
- **Test.** `verification_passes_while_branches_are_created`. It is a race, so it finds the bug only in most runs.
