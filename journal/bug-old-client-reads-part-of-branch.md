# A client of 0.5.0 printed a branch only from its fork

- **Found by** the [release checks](release-checks-0.6.0.md) of 0.6.0.
- **Symptom.** Its `timeline read` omitted the inherited log, and exited with 0.
- **Cause.** Format level 1 has no branches, so the client took the fork for the start of the log.
- **Fix.** A node ends the watch of such a client with "upgrade the client" once it has asked for a branch by id.
- **Rejected.** Refusing or filtering a listing of all timelines: one branch would stop every such client, or hide replicas from its `node drain`.
- **Cost.** Such a client can no longer append to a branch by its id, or show its status.
- **Test.** `client_whose_format_has_no_branches_is_refused_one`.
