# A budget for store retries

## Problem

Each caller retried on its own timer, and the S3 client sent each attempt three times. A 25 s outage was reported to
resend 27 times the data, and a 30 s one to log 49,000 lines on one node.

## Options

| Option | Outcome |
|---|---|
| Exponential backoff in each caller | Rejected: recovery takes as long as the backoff, and the sum over timelines has no bound. |
| A token bucket for retries alone | Rejected on paper: each segment of the outage is still sent once in vain, which gives 1.7. |
| **A circuit breaker with probes, and a bucket** | 1.14 to 1.19 times the data, and 92 lines per node. |

While the circuit is open, a large body follows a 5-byte PUT, so an outage costs the uploads that were in flight. The
bucket covers a store that accepts the probe and fails the body. A request waits up to 1 s for the budget instead of
failing at once, which paces its caller and lets it proceed as soon as the store returns.

## What went wrong

- One group that always failed reopened the circuit with each retry, and left a healthy group 160 of 1,000 requests.
  A repeated failure now counts towards an outage only when nothing has succeeded for 2 s.
- Limiting warnings left 392 lines, of which 376 were the S3 client's reports of its retries, at the level `info`.
