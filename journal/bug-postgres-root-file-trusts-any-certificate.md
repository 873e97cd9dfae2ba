# TLS to PostgreSQL trusted a listed certificate without its root

**Found by.** A review of the manual's caveats.

**Symptom.** `--pg-root-certificate` accepted a server whose chain ended at a listed intermediate or at its own certificate, which libpq's `verify-full` refuses.

**Cause.** The path ended at any listed certificate whose issuer was not listed.

**Fix.** It ends only at a listed root. Other listed certificates can complete a path.

**Cost.** A file without the root no longer connects, which needs an upgrade step.

**Test.** `listed_certificate_is_trusted_only_with_its_root`
