# One diagnosis

## Problem

`status`, `timeline status`, the live page and the alert rules each had their own idea of health. With two of three
replicas stopped, `timeline status` printed "up to date". The page counted only the nodes that it had seen, and a full
disk or a skewed clock was "ok" everywhere.

## Options

These were argued, not measured.

| Option | Outcome |
|---|---|
| More fields in `NodeLoad` | Rejected. It travels in every heartbeat and to every subscriber, and an error text does not belong there. |
| The broker follows the catalog | Rejected. It would hold 200,000 entries and need a source for them, to learn the names of 140 nodes. |
| Replicas count timelines without a quorum | Rejected. Nobody counts a timeline whose three nodes are down. |
| Nodes diagnose themselves, and a separate call carries findings and the list of nodes to brokers | Chosen. Routing is untouched, and a 0.2.0 broker merely refuses the call. |
| The broker probes addresses | Rejected. The route that matters is between nodes, and a broker needs no other outgoing connection. |

A finding carries its texts, so that alert rules hold no second copy of thresholds or remedies. Reports are JSON inside
gRPC: there is one per node and second, and the page and `--json` need that form anyway.

The quorum count needs a scan. A timeline has one replica per rack, so the scan runs only while two racks are impaired.
That also keeps a new timeline, whose reports are still missing, from counting in a healthy fleet.

## Wrong guesses

- "A budget below the configured one means other files." By default no budget is configured, so the log's own growth
  would have been blamed on them. The reference is now the smaller of the setting and the file system's size.
- "A node that reports while its probes fail is unreachable." So is every restarted node, until its probers report
  again. For 5 s after a return the state is unknown instead.
- "Every refusal passes through `Context::send_refusal`." Refused appends do not. The end-to-end test found the counter at 0.
- "A timeline's badge can show its worst cause." A timeline with one dead replica then read "down".

## Probes of the session port

A probe sent a session's preface and closed, so a proxy that counts sessions took it for one. It now has a preface of its own, which
differs in the last byte. The port, the routing by the first byte, the handshake queue and TLS are the same. Probing only while no session
is open was rejected on paper: an old connection survives a firewall rule or an expired certificate.
