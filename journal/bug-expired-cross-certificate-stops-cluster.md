# An expired certificate outside the trust path stops the whole cluster

**Found by.** A model tester, from public reports about other TLS libraries.

**Symptom.** Every connection is closed after its handshake, although `openssl verify` and the check at start accept the chain.

**Cause.** `find_expiry` takes the minimum over every certificate that was sent, not over the verified path.

**Open.** No fix has been tried. It could stop at the first certificate that `ca.pem` has signed.

**Test.** `known_issue_certificate_outside_the_trust_path_decides_the_expiry` in `proto`.
