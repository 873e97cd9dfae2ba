# Three settings with stray whitespace were neither understood nor refused

**Found by.** A model tester of the broker part.

**Symptom.** A client could not use the second broker of `a:1, b:2`. A node with a newline in its access key waited forever. A leading space
in `data_directory` made a relative path.

**Cause.** None of the three was checked.

**Fix.** Clients parse addresses as nodes do. The credentials and paths are refused by name.

**Cost.** A path that really starts or ends with whitespace must be written with `./` or a final `/`.

**Test.** `broker_list_may_have_spaces`, `access_key_with_a_final_newline_is_refused_by_name` and `only_ambiguous_values_are_refused`.
