# Keys in `revoked.txt` stayed valid while the health was `ok`

**Found by.** A model tester who followed the manual as a user.

**Symptom.** One stray line disabled the whole file. With CR line endings, or after `>>` without a final newline, a key became part of a comment.

**Cause.** The parser split only at LF and applied all lines or none, and a reload only logged its error. The Helm chart did not mount the file at all.

**Fix.** CR ends a line, valid lines always apply, and a comment's word that ends in a hash after other characters is invalid. Each role reports the error as `revocation_file_invalid`. The chart mounts the file if the Secret has it.

**Cost.** A comment such as `sha256:HASH` is refused too. A hash that follows a space in a comment stays a comment, because that is how a line is disabled.

**Test.** `invalid_or_joined_line_is_an_error_and_the_other_lines_apply`, `file_may_have_comments_and_any_line_ending` and `invalid_list_is_a_finding_of_each_role_and_its_valid_lines_apply`. The chart was only rendered.
