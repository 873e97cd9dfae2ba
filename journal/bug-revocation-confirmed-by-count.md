# `certs revoke` took any gateway with enough keys for confirmed

**Found by.** A model tester, by reading.

**Symptom.** The command succeeded while a gateway had as many revoked keys, but other ones, as from its own `revoked.txt`.

**Cause.** It compared the numbers of keys.

**Fix.** Gateways report their digest, which must equal the command's. The command exchanges keys with a broker before each comparison, because a gateway may have more keys than it.

**Cost.** 34 bytes in each report. Through a gateway or broker of 0.6.0, only the numbers can be compared.

**Test.** `gateway_with_as_many_other_keys_has_not_confirmed_a_revocation`
