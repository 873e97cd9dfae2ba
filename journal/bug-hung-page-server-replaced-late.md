# A page server whose writes hang was replaced after 24 s

- **Found by** an earlier model tester's case, which allows 20 s and passed on 0.6.0.
- **Cause.** The fix for [slow keys](bug-slow-keys-evict-page-servers.md) reports a failing store only after 10 s without a successful write. A peer counted its ten writes only from then on.
- **Fix.** The two waits overlap. A server probes the store once its checkpoints have had no success for 1 s, and tells its peers if the probe has none in the next round either. They count from there, and still act only once it reports a failure.
- **Rejected.** A shorter count would evict servers at the end of a common outage. Reporting a failure early would make every peer write its test run of 8 MiB whenever a link is full.
  A count of small writes that also covered failing runs would let an idle server evict its peer after a common failure of runs.
- **Cost.** A field in the probe's reply. While checkpoints wait for over a second, a server makes three small requests a second. A server whose runs hang while its probes pass is still replaced after about 20 s.
- **Tests.** `server_whose_requests_hang_is_replaced_10_s_after_its_probe_stalls`, `common_hang_of_any_duration_replaces_no_server`.
