# `Client::connect` failed through a lone node that had missed a change

**Found by.** A model tester of the changes to the object store.

**Symptom.** The call timed out until a second node ran.

**Cause.** A node refuses a listing while it knows of a version that no peer has verified. [The earlier argument](bug-lone-node-refuses-status.md) shows that no listing is certainly current there, but `connect` does not promise one in a store outage either.

**Fix.** After that failure, `connect` takes the node's last verified catalog, with `is_listing_confirmed` false, and follows it from there. `look_up_all_timelines` still fails, and so do the commands that list.

**Cost.** Such a connection takes the whole timeout, and a failure a quarter more.

**Test.** `client_gets_an_unconfirmed_listing_from_a_lone_node_that_has_missed_a_change`.
