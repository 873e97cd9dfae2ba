# `pg_receivewal` stays at a gateway whose certificate has expired

**Found by.** The model that fixed [this for standbys](bug-standby-stays-after-failed-login.md), as a remainder of that fix.

**Symptom.** Each attempt ends with `certificate verify failed` for the first host, although the second works.

**Cause.** libpq tries no other host after a failed TLS handshake, and only the module rotates the hosts.

**Fix.** A gateway checks its certificate every second, and closes `pg_listen` while that is expired. libpq moves on after a refused connection.

**Cost.** A client of only that gateway sees a refusal instead of the expiry, which the gateway logs.

**Test.** `postgres::logins::receivewal_skips_a_gateway_whose_certificate_has_expired`, which also renews the certificate.
