# `get_page` ignored its timeout during the lookup

**Found by.** A model tester, by reading.

**Symptom.** For a timeline that the client did not know, the call took as long as the catalog lookup.

**Cause.** The lookup had only the client's timeout.

**Fix.** It runs under the call's deadline.

**Cost.** None.

**Test.** `log_client::timeouts::page_read_times_out_during_its_lookup`.
