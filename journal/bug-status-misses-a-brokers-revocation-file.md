# `status` missed the invalid `revoked.txt` of one of two brokers

**Found by.** A model tester, who checked the fixes of health and revocation.

**Symptom.** `status --check` said `ok` whenever the other broker answered first.

**Cause.** A broker diagnoses only its own file. `status` asked every broker only for the finding on its certificate.

**Fix.** The same query also collects `revocation_file_invalid`, with the broker's address. It costs no further request.

**Test.** `status_names_the_invalid_revocation_file_of_each_broker`.
