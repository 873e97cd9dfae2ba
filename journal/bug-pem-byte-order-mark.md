# PEM files with a byte order mark were refused

**Found by.** A model tester of the operator's tools.

**Symptom.** A certificate or key that an editor had saved with the mark was refused, with an error that did not name it.

**Cause.** The PEM parser skips a section whose first line does not start with the dashes. So in a concatenated `ca.pem`, it skipped one authority silently.

**Fix.** Every reader of PEM files, and that of the PostgreSQL password file, removes the marks.

**Cost.** None.

**Test.** `pem_files_may_have_byte_order_marks` in `proto`, and `byte_order_mark_is_no_part_of_a_password_or_certificate_file` in `postgres`.
