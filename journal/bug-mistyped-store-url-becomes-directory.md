# `--store s3:/bucket` selected a local directory

**Found by.** A model tester of bad input.

**Symptom.** With one slash, the location silently became the directory `s3:/bucket`.

**Cause.** Only `://` marked a location as a URL.

**Fix.** A location is refused if it starts with `s3:` or `s3//`, or if its first component ends with a colon.

**Cost.** An existing directory of such a name needs the prefix `./`, which the error says.

**Test.** `invalid_settings_are_refused_by_name` in `remote-store`.
