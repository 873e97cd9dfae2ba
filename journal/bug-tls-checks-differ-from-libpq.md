# `--pg-root-certificate` differed from `sslmode=verify-full`

**Found by.** A model tester of the operator's tools.

**Symptom.** It ignored a root's expiry and name constraints if the file also had the intermediate, accepted a `keyUsage` without
TLS, and refused ECDSA with SHA-512.

**Cause.** The path ended at any certificate in the file, only issuers' key usage was checked, and `x509-parser` lacks that
algorithm.

**Fix.** The path continues while the file has the issuer. The server's key usage must allow TLS. The TLS provider verifies the
signatures that `x509-parser` cannot.

**Cost.** Servers that were wrongly accepted are now refused.

**Test.** `certificates::tests::each_defect_of_a_path_is_refused` and
`postgres::certificates::ingest_verifies_the_certificate_of_the_primary`, which also shows that the certificates of PostgreSQL's
manual are accepted.

**Rejected or open.** A file with only an intermediate is still trusted, as in 0.4.0. The tester's single observations of
`nsCertType`, critical policies, RSA-PSS variants, `TRUSTED CERTIFICATE` blocks and `secp521r1` key exchange are unchanged.
