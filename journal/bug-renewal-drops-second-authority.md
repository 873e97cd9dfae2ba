# A renewal removed the old authority from a `ca.pem` with CRLF

**Found by.** A model tester of the operator's tools.

**Symptom.** During a rotation, the renewed identity refused every peer that was not yet renewed.

**Cause.** `certs create` searched the file for the authority's PEM text, and replaced a file without it. Its check of a certificate's issuer used another PEM parser than the processes, too.

**Fix.** Both compare certificates that the processes' parser has decoded.

**Rejected.** Appending to a file that lacks the authority. An operator who replaces a leaked authority without the overlap would go on trusting it.

**Cost.** None.

**Test.** `renewal_keeps_the_second_authority_and_the_key_with_any_line_ending`
