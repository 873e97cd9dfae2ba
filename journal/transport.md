# Sessions, wire format and identities

## Wire format

The reference fleet exchanges about 3 million small log messages a second, and other languages must be able to speak the
protocol. The choice was between one Protocol Buffers message per request and packed columns like the broker's.

Plain messages came first, with ids as two fixed 64-bit fields and log bytes as slices of the receive buffer. They cost
about one core for the whole fleet, so columns were not built. A derived `postcard` encoding inside a `bytes` field would
have been the least code, but no other language could read it.

Three runs each of `cargo bench -p walbroker --bench log_client`, with and without `-- --tls`, at dd2de95. The 32-core
machine had a load average of 140 to 240, so CPU time says more than the rates. Records have 100 bytes.

| Operation | Client CPU, µs | With TLS | Per second, plaintext |
|---|---|---|---|
| Encode and decode an append | 0.23 to 0.35 | | |
| Append and commit on 10,000 timelines with `BatchWriter` | 3.44 to 3.50 | 3.70 to 3.78 | 169,000 to 228,000 |
| Append and commit, one at a time | 302 to 345 | 351 to 390 | 652 to 785 |
| Write 1 MiB to three replicas | 2,099 to 2,373 | 2,915 to 3,117 | 156 to 180 |
| Read 1 MiB | 939 to 1,112 | 1,562 to 1,842 | 481 to 577 |
| Get one replica state, in bulk | 9.5 to 13.1 | 10.8 to 14.2 | 61,000 to 82,000 |

Rust peers have since left gRPC, and both pacers were replaced: see [framed sessions](framed-sessions.md).

## Queues and timeouts

- A plain byte limit on a send queue can livelock: a writer resends its whole buffer on each new session, which could
  overflow that session too. The largest single send is therefore exempt.
- A process that was paused finds all its silence timers expired and its sockets unread. Silence is therefore counted in
  checks that follow a read, so that any pause counts as one of eight.
- The writer's reserve for quiet timelines first admitted any timeline with an empty buffer. A test showed twelve 1 MiB
  appends entering it, so the check now counts the append itself.

## Identities

A certificate names its role and id as a DNS name, and a client uses the expected identity as the TLS server name. A URI
name would have needed a custom verifier in every client. Host names would not stop one log node from answering for
another, and would tie certificates to addresses.

Three ways to limit catalog changes to administrators were considered:

| Option | Assessment |
|---|---|
| A catalog service that checks certificates | Another component that must be up before a node can recover. |
| Signed batches that every reader verifies | Snapshots merge many signers, and a node that can write the store can still delete the chain or the segments. |
| The store's permissions (chosen) | Stops writers and readers. Does not stop a compromised log node or page server. |

With the policy in `docs/security.md`, a writer on MinIO appended and read, and its `timeline delete` got 403.
