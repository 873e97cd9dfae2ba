# `pg_receivewal` stays at a gateway whose certificate has expired

**Found by.** The model that fixed [this for standbys](bug-standby-stays-after-failed-login.md), as a remainder of that fix.

**Symptom.** Each attempt ends with `certificate verify failed` for the first host, although the second works.

**Cause.** libpq tries no other host after a failed TLS handshake, and only the module rotates the hosts.

**Open.** No fix has been tried. libpq moves on after a refused connection, so such a gateway could close its listener.

**Test.** `known_issue_receivewal_stays_at_a_gateway_whose_certificate_has_expired`. The same command succeeds once that gateway is stopped.
