# On a saturated machine, catalog commits slow to one a second after restarts (open)

**Found by** `scenarios/upgrade.toml`, while other builds kept 32 cores at a load of 50 to 280.

**Symptom.** Three of six runs from 0.5.0 or 0.6.0 to this release failed. In one, a rebooted node needed 28 s to register, a peer's restart followed, and 82 commits were late by up to 20 s.
In the two at the highest load, the scenario's creations fell minutes behind.

| Run | Load | Result |
|---|---|---|
| From 0.6.0, before most fixes | 110 | Passed |
| From 0.5.0 and from 0.6.0, side by side | 100 to 280 | Both failed: 261 and 264 timelines were never created |
| From 0.6.0 | 40 to 130 | Passed, with creations 78 s behind |
| From 0.6.0, beside the next row | 50 to 60 | Failed: 82 late commits |
| 0.6.0 alone, for comparison | 50 to 60 | Passed, with one creation waiting about a minute |

**What the store's log shows.** One committer stores about ten batches a second until a node loses power. Then three to five nodes try each version, most from an outdated one, and about one
batch a second succeeds, for over a minute. The run of 0.6.0 alone has the same pattern, so the fixes did not introduce it. Whether they make it likelier is not measured.
It probably also explains the slow exclusions and the one failure of this scenario that [earlier](history-check-0.6.0.md) [checks](release-checks-0.6.0.md) saw under load.

**Open.** No fix has been tried. Callers turn to another committer after a timeout, and nothing seems to bring them back to one. It has no test of its own, because it has shown only on a saturated machine.
Running the upgrade alone in CI was tried, and undone: a model reviewer found that it hides the bug.
