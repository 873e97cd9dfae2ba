# A renewal without the authority creates a new one

- **Found by** a model tester of the operator's tools. 0.4.0 has it too.
- **Symptom.** With `authority` kept elsewhere, as the manual advises, `certs create --renew` printed "renewed". Once the certificates were copied, appends failed and a restarted node exited.
- **Cause.** The command created an authority whenever none was there. Running processes adopted a certificate that their `ca.pem` does not verify.
- **Fix.** The command refuses to renew or add a certificate without the directory's authority. Only a command without ids still creates one, for a rotation, and warns: a model tester of the fix got past it by repeating the original command. A process keeps a valid certificate until its replacement verifies.
- **Cost.** None.
- **Tests.** `certificate_is_not_issued_without_the_authority_of_its_directory`, `reload_ignores_a_certificate_until_its_authority_is_listed`.
