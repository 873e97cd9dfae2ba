# Messages of the command line misled

**Found by.** A model tester who followed the documents as a new user.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--max-age 35d` was printed as "1month 4days 13h 26m 24s", and `6min` as `6m`, which is refused as input | `humantime`'s format | The largest exact unit up to days | `printed_age_is_valid_input` |
| A database's name, or an LSN such as `0/B00000`, got only the parser's error, and an id with a carriage return was refused | The types' own parsers | The loader gives every id and LSN argument a parser that trims the id, names `postgres list --json`, or converts the LSN in its message. The wire stays strict. | `ids_and_lsns_in_another_form_are_trimmed_or_explained` |
| A fork with pages at an expiry's LSN was "below the parent's first readable LSN", with that LSN plus 1 | One error serves both limits | It names the lowest possible fork, and both rules | None for the wording |
| A reader's `timeline read --nodes` and a provisioner's `timeline create` did not say what works | One text for every identity | They point to the gateway | `refusal_of_a_provisioner_or_a_reader_points_to_the_gateway` |

**Cost.** None.
