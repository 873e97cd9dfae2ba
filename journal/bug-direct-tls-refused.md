# A gateway refuses `sslnegotiation=direct`

**Found by.** A model tester who repeated the public bug reports of similar systems.

**Symptom.** The client prints `wrong version number`, and the gateway logs that it requires TLS.

**Cause.** `negotiate_tls` takes a TLS ClientHello for a plaintext startup message.

**Fix.** The gateway peeks at the first byte, and starts the handshake if that is one's. It offers the ALPN name `postgresql`, which libpq then requires.

**Cost.** One system call for each connection.

**Test.** `postgres::logins::gateway_accepts_a_direct_tls_handshake`.
