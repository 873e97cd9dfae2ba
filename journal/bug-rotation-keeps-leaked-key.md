# A rotation of the authority kept a leaked key valid

- **Found by** a model tester of the clients and connectors. Version 0.4.0 has it too.
- **Symptom.** After the documented rotation, the leaked `key.pem` authenticated with the new `cert.pem`, which a node shows to every client.
- **Cause.** `certs create --renew` signed the existing key under any authority.
- **Fix.** A key is kept only if the same authority has signed its present certificate. Otherwise it is replaced, and the command prints `rekeyed`.
- **Cost.** A rotation must copy `key.pem` too. A connection that a client opens between the two copies fails, and is retried.
- **Test.** `renewal_under_a_new_authority_replaces_the_key`.
