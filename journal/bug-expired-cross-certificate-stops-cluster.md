# An expired certificate outside the trust path stops the whole cluster

**Found by.** A model tester, from public reports about other TLS libraries.

**Symptom.** Every connection is closed after its handshake, although `openssl verify` and the check at start accept the chain.

**Cause.** `find_expiry` takes the minimum over every certificate that was sent, not over the verified path.

**Fix.** The expiry is the first of those times after which the handshake's own library, `webpki`, finds no path. That applies to a process's own chain and to a client's.

**Rejected.** The path that is verified today need not be the one that lasts longest, as with two roots in `ca.pem`. A search by signatures alone would let a client extend its connection with a certificate that no handshake accepts.

**Cost.** A handshake verifies the chain again only if a certificate of it expires before the leaf.

**Test.** `only_the_longest_lasting_trust_path_decides_the_expiry` in `proto`.
