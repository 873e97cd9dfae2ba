# An empty timeline hid its predecessor's commits from `init`

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** `init` without `--branch` linked a server that lacked 50 acknowledged rows.

**Cause.** A promotion names the target timeline as its parent even if replay never reached it. The link checked only that parent,
which was empty.

**Fix.** `Ancestry` checks the server against every live ancestor, each up to the LSN at which the lineage left it. `failover`
waits for replay with the same check.

**Cost.** A link to an empty timeline needs a quorum of its predecessor too.

**Test.** `postgres::branches::empty_timeline_hides_no_commit_of_its_predecessor`.
