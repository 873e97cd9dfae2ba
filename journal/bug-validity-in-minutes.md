# `--validity 12m` issued certificates for twelve minutes

**Found by.** A model tester who followed the manual as a user.

**Symptom.** A renewal for twelve months succeeded, and every new connection failed twelve minutes later. `0s` was accepted too.

**Cause.** Only `retention set` refused the unit `m`, with a parser of its own.

**Fix.** Both use `parse_long_duration`, and a validity of zero is refused. Every other duration passes `check_duration`, by its argument's type or through `parse_duration`. They keep `m`, which the manual uses for timeouts, and which `--time` takes for the minutes since a mistake.

**Cost.** A script that means minutes must write `min`.

**Test.** `certs_create_adds_identities_under_the_same_authority`
