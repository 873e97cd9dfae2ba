# One client on a slow link delayed the page reads of its whole tenant

**Found by.** A model tester who reviewed the fixes for slow links and memory. It was a regression from 0.4.0.

**Symptom.** Beside 3,000 reads in flight over 5 Mbit/s, another client's read of a cached page took 9.2 s.

**Cause.** The slow connection's unsent responses filled the tenant's share, and all further reads waited in one queue.

**Fix.** Each connection has one waiter in that queue, and a connection without an unsent response does not wait.

**Cost.** A full share is exceeded by about one page per connection, until the burst limit refuses new calls. Meanwhile a fast connection sends
about one page at a time.

**Test.** `full_account_delays_only_connections_with_unsent_responses`.
