# Renewing one certificate changed two others

- **Found by:** a model tester of the known bugs.
- **Symptom:** `--renew --writers 7 --validity 1day` made the broker's and the administrator's expire in a day.
- **Cause:** Both identities were always added to the named ones.
- **Fix:** `--renew` reissues the named ids, or without ids `admin` and `broker`. The remedies in `status` name the flag.
  A `ca.pem` that already lists the authority is kept, because it may list a second one.
- **Cost:** A renewal of everything takes two commands.
- **Test:** `certs_create_adds_identities_under_the_same_authority`.
