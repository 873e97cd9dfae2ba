# A gateway refuses `sslnegotiation=direct`

**Found by.** A model tester who repeated the public bug reports of similar systems.

**Symptom.** The client prints `wrong version number`, and the gateway logs that it requires TLS.

**Cause.** `negotiate_tls` takes a TLS ClientHello for a plaintext startup message.

**Open.** No fix has been tried. The gateway must peek at the first byte, and offer the ALPN name `postgresql`, which its shared TLS configuration lacks.

**Test.** `known_issue_gateway_refuses_a_direct_tls_handshake`. The same client succeeds after PostgreSQL's own negotiation.
