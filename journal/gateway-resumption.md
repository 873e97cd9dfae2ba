# How a client keeps its timeline across gateways

## Problem

A writer used to be one process, which held its term in memory. Behind stateless gateways the client outlives that process, and three things
must hold whichever gateway dies, pauses or wakes:

1. A deposed client that reconnects is fenced, and does not fence its successor.
2. A client is never fenced by its own retry.
3. A success means that the log has exactly the client's bytes.

`Candidacy::Open` breaks the first, because it always wins.

## Options for the election

| Option | Result |
|---|---|
| A new conditional vote: refused after a later opening, and otherwise a normal opening with a new term | The first plan. It breaks 2. If the gateway dies between the election and its answer, the client repeats the old term, and meets its own opening as a successor. The model finds this (`ResumeWithNewWriterTerm`), and 234 of 300 simulation seeds fail with it. It also needs every replica upgraded. |
| The same, with the client's id in the promise | Two gateways would then stand under one id, and could both win one term. A reconciliation also drops the id. Rejected on paper. |
| Epochs inside the term: an opening raises the high bits, and a resumption the low ones | No replica changes. But a direct writer opens at the next term, inside the epoch, and a resumption would fence it. Rejected on paper. |
| **`Reopen(writer_term)`, with that term fixed for the client's life** | Replicas already refuse it after a later opening, and it never raises `writer_promise`. So it is repeatable, and no replica changes. |

The last was first ruled out because the old gateway would keep re-electing itself: it cannot tell its client's new election from a tail
recovery. The fix is a rule and not a state: **a delegated opening leads one term.** Where a writer would stand again, it fails with
`Interrupted`, and only a waiting request starts another election. A second interruption without a success fails the requests. Without that rule,
149 of 300 seeds fail.

So there is no resume call. An append carries the term, and an opening in a gateway is a cache that may be dropped at any time. That gave the
eviction of idle timelines for free.

I guessed that a woken gateway costs its client at most 3 resumptions in all, and a test said 4: each side repeats once, and an election in
progress stands again. The test now checks what matters, that the count stops growing. It is 1 to 4 over 20 seeds.

## Two additions

- **A paused gateway can execute an old `OpenTimeline`,** and fence the client that has repeated it elsewhere. A deadline does not help, because gRPC
  counts it from the arrival. `previous_term` makes the opening conditional: it votes with `Reopen(previous_term)` and announces its own term, which
  is what a direct writer's re-election does. The libraries start with 0 and repeat with the term of the refusal, which costs one more round trip.
- **A wrong term must not become a writer.** An announcement of `Reopen(t)` raises `writer_promise` to `t`, so a term from another timeline would fence
  the real writer. A resumption fails unless a voter has promised at least `t`. That is exact only if a quorum has *followed* each opening,
  since a disk loss erases mere votes. Openings at a gateway therefore skip the unanimous fast path (`OpenAfterVotesAlone` in the model), and
  resumptions keep it.

## Options for repeated bytes

| Option | Result |
|---|---|
| Return the end of the log, and let the client skip what is below it | A false commit: a woken gateway can append bytes that the client has since replaced. |
| Compare only with the gateway's buffer | Another gateway has no buffer. |
| **Compare with the committed log** | One read for all repeated appends of a timeline, and only after a fault. Without it, 114 of 300 seeds fail. |

An append above the cached end is not yet a gap, because the client may have written elsewhere. Only an election that began after the request
may report one. Without that rule, 209 of 300 seeds fail.

## Evidence

The model runs the real `Acceptor` and `Delegation` rules: five configurations with 13 million states, and five removed rules that each cause
their violation. With the resumption's condition removed, 151 of 300 seeds fail, and without that of `previous_term`, 161. Unchanged,
0 of 12,000 fail, with 1.2 million resumptions and 1.1 million comparisons.

Reducing the model to two initial terms, to save time, made its check of reachability fail: three attempts cannot all open. It was restored.

The simulation missed one fault, because its checker let any deposed writer get `content_mismatch`. A read that was started for the successor was compared
with whichever append came first, so a deposed writer could get that reason instead of `fenced`. Only the open writer's appends are compared now, and the checker is strict.
