# Simultaneous logins by name made a node refuse a gateway's catalog watch

**Found by.** A model tester of PostgreSQL and the clients.

**Symptom.** After a gateway's loss, standbys got "the request has entries of less than 24 bytes". With 2,500 of them, the refusals sustained themselves.

**Cause.** The client merged the names of all waiting lookups into one request, and a node admits only 64 short fields. The refusal failed every waiting lookup.

**Fix.** The client sends each name once, and at most 40 in a request. That works with older nodes too.

**Cost.** One more request for each 40 names.

**Test.** `lookups_by_name_succeed_in_any_number_and_beside_an_unknown_one_in_a_store_outage`.
