# `certs revoke DIRECTORY` left the earlier keys valid

**Found by.** A model tester who followed the manual as a user.

**Symptom.** After `--rekey`, the command revoked only the new key and succeeded. The leaked key still read the log.

**Cause.** It read only the directory's `cert.pem`.

**Fix.** A directory also stands for its `replaced-cert.pem`.

**Cost.** None.

**Test.** `revocation_of_a_directory_covers_its_replaced_keys`
