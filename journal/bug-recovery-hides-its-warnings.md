# `--recover-store` printed none of its warnings

- **Found by** a model tester who reviewed [the merge of consumers](bug-recovery-prefers-older-consumer.md), whose warning it was.
- **Symptom.** A recovery reverted `--no-consumer`, and exited with an empty standard error. At level `warn` it named 10 of 30 timelines, and concurrent runs could name none.
- **Cause.** The command logs only errors, warnings have a rate limit, and the list was computed once, before another run could add the second value.
- **Fix.** Each attempt to merge logs the entries that it has not yet named, as errors, before it writes. A failed upload of a detached segment, an unreadable
  list of deletions and an unreadable copy of the tombstone archive are errors too.
- **Cost.** None. The run still succeeds after a failed upload of a detached segment, which the running node repeats.
- **Test.** `recovery_names_each_conflicting_entry_and_keeps_its_consumer_or_drain`. The three other messages have no test.
