# The checker rejected two correct starts of a stream

**Found by** a model reviewer, from 37 `stream_order` violations of a full-size run. In each reproduced case, the page server was right.

## "Claim N starts at LSN X, but its checkpoint ends at Y"

**Cause.** A server followed up to X, streamed on under a claim, lost it, discarded its changes, and followed again from X. The loader extended the server's latest stream
of the same claim, so it joined the two periods as a follower, and no stream ended at X any more.

**Fix.** It extends only the server's latest stream. That splits streams, and exempts nothing.

## "Follower N starts at LSN X, where no checkpoint ends"

**Cause.** An owner records a checkpoint after its PUT returns. If it dies first, the manifest exists without an event. The next claim lists its positions, but not those of
timelines that were deleted meanwhile.

| Option | Verdict |
|---|---|
| Exempt deleted timelines | It would hide any wrong start on a short-lived timeline. |
| Record every manifest that a follower adopts | It doubles the checkpoint events, and few adoptions restart a stream. |
| **Record the manifest's position when a follower's stream starts there** | Chosen: one event for each such start. |

The event alone excuses nothing. The store must have created that manifest before the event, and the position must lie between the recorded checkpoints around it. Since the
timeline's last recorded checkpoint, there must be an unrecorded manifest whose writer, by the store's request log, had applied that far at its creation. Without a request
log, some server must have applied that far. An adopted position permits no trim.

**Tests.** `stream_starts::` in the harness has both correct runs, and twelve variants with a planted fault.
