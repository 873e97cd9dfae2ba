# A writer above its write rate cannot be fenced through its gateway

**Found by.** A model tester of gateways and their clients.

**Symptom.** Five successors in a row fail after 10 s each, while the old writer keeps committing. One opens at once through another gateway.

**Cause.** `select_step` lets an `Open` wait until every earlier append has committed. Those commits count as progress, so the gateway never answers `unavailable`.

**Open.** No fix has been tried. An `Open` could start its election at once, but a conditional one that fails must not disturb the writer.

**Test.** `known_issue_opening_waits_while_the_old_writer_commits_its_backlog`. It fails without the backlog.
