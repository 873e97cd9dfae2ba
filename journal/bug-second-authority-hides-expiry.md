# A second authority hid the expiry of the one in use

**Found by.** A model tester of the broker part.

**Symptom.** After step 1 of a rotation, an authority with 5 days left gave no finding.

**Cause.** The latest expiry of all authorities counted.

**Fix.** The authority whose key has signed the chain counts.

**Cost.** None.

**Test.** `second_authority_does_not_hide_the_expiry_of_the_issuer` in `proto`.
