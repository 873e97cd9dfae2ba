# Every catalog answer rests on a verified batch

## Problem

In 0.3.0 the committer and the relay decided in asynchronous drivers, which no simulation ran. Outside tests found four faults:

| Fault | Cause |
|---|---|
| Every node exited, and the store lacked an acknowledged timeline | Two proposals cancelled each other. Their batch was empty, so it was not stored, but it was applied and relayed. |
| A refused deletion later deleted a live timeline | A refusal left no trace, and a late copy of the request was judged on a later catalog. |
| A committer whose store name led to a copy ended the healthy nodes | They applied its relayed batch, and then missed it in their store. |
| `timeline list` was empty after an acknowledged creation of 600,000 timelines | The node answered from its head while the batch was still spreading. |

## Options

Options marked "argued" were not built.

| Question | Option | Verdict |
|---|---|---|
| Late copies | Make a proposal conflict with changes of everything that its validation has read | Argued: each kind of change needs its own read set, and one omission is silent. |
| | Store the ids of rejected proposals too | Built. A refusal now costs one store write. It also removes the empty batch that was not stored. |
| A committer on a copy | Each node reads each batch from its own store | Argued: 420 nodes would read 8.4 GB for one batch of 20 MB, and a node without the store would learn nothing. |
| | A batch counts once a second node has read it | Built. A commit costs one more store round trip, and only the committer's six or so peers read. |
| Cold start | Verify registrations too | Argued: the first node has no peer. A node's own registration is exempt. |

A node must not trust its own batch when it reads that back, after a restart or after a PUT that landed late. The upper half of
a batch id therefore identifies its author.

## The simulation

`core::catalog::chain` now has the committer, the relay and the store reader. `crates/simulation/tests/catalog` runs them with
false 404s, lost replies, late PUTs, late copies of proposals, pauses, restarts, a node on a copy of the store, and a second fleet
on that copy. It found two faults in the new code:

- A log node that restarted on the copy applied the batch that it had left there.
- A conditional proposal conflicted with a shard move of the same batch, and a third proposal moved the shard back. The conflict
  was not recorded, on the argument that every later copy would see the same change. 130 of 100,000 seeds failed, and none of
  the first 400.

## What it does not cover

- Two false 404s in a row make a process take a stale version for the latest. No commit rests on that, but a lookup does.
- A node and a `--store` client that both use the copy: the node applies that client's batches. The simulation checks only that
  the other nodes are unaffected.
- Two nodes whose store name leads to the same copy verify each other.
- A node of 0.3.0 still applies what another one pushes, and records no rejection.

## Cost on a starved machine

`scenarios/small/new-timelines-without-store.toml` creates timelines one commit after another, so slow commits accumulate. At a load
average above 200 on 32 cores it failed on both releases, side by side: the worst first commit took 6.5 s on 0.3.0, and 18 s with
verification.

The guess was a backlog on the links, which delivered one message per step. Delivering all ready ones showed no gain: 3.3 s
with it and 1.7 s without, in one run side by side at a load average of 100.

The store's request log showed no single wait. With the fleet and 24 busy loops on one core, each thread wake-up costs 40 to 80 ms.
A commit then took about 600 ms, and one is due every 500 ms. These changes shorten the path. They were not measured apart.

| Cost | Change |
|---|---|
| About ten blocking tasks per commit, with two wake-ups each | Work on up to 1,000 timelines runs inline. Planning still takes a blocking thread. |
| Three log nodes refused each proposal, one after another | A node that failed last time is still called, but the next call does not wait for it. Marking it as silent was tried first, but only a won race clears that mark. |
| At the start of the outage, each log node in turn accepted and failed | A page server follows the first failure. The first batch was stored after 0.16 s instead of 0.44 s, in one run. |
| After 1.5 s a caller dropped a slow committer's result, and started over with the next | It waits for both. |
| Links to further verifiers were closed after each batch | They stay for 10 s. |

When ordinary commits take 300 to 800 ms at the median, the scenario still failed with the first two changes: 37 and 52 s, against
29 and 40 s without them.
