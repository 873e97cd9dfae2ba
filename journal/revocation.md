# Revocation

## Problem

A leaked key cost three rolling restarts and new keys for every identity, and worked until the last step. Servers kept their first TLS files, and
an identity was checked once per connection.

## What is revoked

| Option | Verdict |
|---|---|
| A CRL | Rejected. Existing authorities lack `cRLSign`, which `webpki` requires of the issuer. |
| The certificate's hash or serial number | Rejected. A renewal keeps the key, so an earlier certificate of the leaked key would still work. |
| The identity | Rejected. The tenant or node must continue under its name. |
| **The public key's hash** | Built. `certs create --rekey` gives the identity another key. |

## How the list travels

| Option | Verdict |
|---|---|
| The catalog | Rejected. A change needs the store, brokers have no catalog, and a restored bucket would undo it. |
| Only a file beside `ca.pem` | Not enough: the time would be that of the operator's tools. The file stays as one source. |
| **A set that only grows, exchanged between nodes** | Built. A union needs no order, version or leader. The command sends it to each node of the catalog, and each node exchanges a digest every second with the brokers and one log node. |

A signature by the authority would keep a leaked node's key from revoking others. It was left out, because an operator's own authority would have to
produce it, and that key can already delete every timeline.

## How a connection ends

A registry of sockets that a task shuts down would need a raw descriptor or a second one per connection. Instead each read and write compares the list's
size, which is one atomic load, and the clock with the expiry. An idle connection stays open until its next ping, but carries nothing.

A key that is revoked at the handshake gets no such check, so that the server can answer with the cause.

## What went wrong

- `tonic` could no longer terminate TLS, because it keeps its first configuration. With our own acceptor it adds only the outer connection
  information to a request, and the first run panicked on every call.
- A node whose certificate expires now loses its broker session, so its own finding never arrives. The broker takes it from the other nodes' probes.

## Narrower roles

A reader reaches timelines only through a gateway. A read-only session with the log nodes was the alternative: it needs a new session role in their
authorization, and would let `restore-wal` use that certificate. It was left out for time. The catalog service now lists the identities that may change it,
instead of those that may not, so that a new role starts without that right.
