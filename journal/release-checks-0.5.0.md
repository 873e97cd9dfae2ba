# The last checks of 0.5.0

## History

A model tester who wrote no fix recorded clients' requests under faults, and checked them against the promises. No run lost an acknowledged byte or returned a wrong one.

| Commit | Runs passed | Failures |
|---|---|---|
| 2d5034e6, whose log node is the final one | 17 of 17, with 347,009 acknowledged appends | |
| 144391f4 | 47 of 53 | [A false fence](bug-lagging-node-fences-returned-consumer.md); a known wait for the store; two cold starts that exited on status 403, as 0.4.0 does; an upload after 42.5 s with 20 MB appends into small segments, not repeated; a fault of the checker |

These runs had no faulty writer, TLS or real S3. Two later fixes, of the page server's fetch margin and the removal's substitute, had only their tests and their finders' scripts.

## Cases

The model testers' 189 scripts ran on 144391f4 or 2d5034e6, and five scenario files on 2d5034e6.

- Six fail as known issues: a shared bucket copy, a standby ahead, a false commit during two reboots, a return without the store, a reboot beside a recently silent node, and expired credentials.
- One expects a page server within 704 MiB, and measured 1,206. It omits the cache's default size, and 0.4.0 measured 1,167.
- Two can no longer change a bucket's copy, because the client refuses. With the earlier client for that step, both pass.
- Three failed beside other load, and passed in a later run: slow syncs rejected up to 21% of appends (0.4.0 beside it: 25%), a busy follower's writer overflowed, and a closed-loop writer missed its latency ratio.

`promises_hold_under_random_faults` failed once at a load average of about 150, with one commit after 11.1 s and a saturated generator. Its scenario then passed 6 of 6 runs, as did the build from before the last fixes. The cause was not proved.

## Not run again

These earlier results concern saturated machines, and have no new run or fix: overload on disks with 150 operations a second, the bounds of `bulk-neighbour` and `overload`,
the delay of other writers while 600,000 timelines are created, a peer's death as an excluded node returns, and the `source-*` scenarios under steal time.
The broker's view still takes 13.5 s to rebuild in `rolling-restart`, which is undiagnosed and breaks no promise.
