# A rebooted rack's admissions were committed one at a time

**Found by** a model developer, from the full-size `reboot-beside-dead-rack`.

**Symptom.** After two racks had rebooted beside a dead one, thousands of timelines missed the 5 s in which commits must resume. That also happened at a
fifth of the append rates, with 8 idle cores. 0.4.0 passed at both rates.

**Cause.** The 30 nodes were silent for long enough to be excluded. A dead peer confirms no return, so their timelines with the dead rack waited for each
node's admission in the catalog. That change conflicted with every other change of a node, so a commit could hold only one of them. In a build with
added log lines, 29 admissions started from 49.2 to 53.0 s and the last ended at 55.7 s, while the log nodes had 1,043 conflicts. 0.4.0 has the same rule.
Its commits need one store round trip less, which probably kept it within the limit.

**Fix.** An admission is unconditional. The committer still refuses it unless the node's generation is current. Exclusions stay conditional.

**Cost.** None known. No format or message changes.

**Measurements.** Timelines with a late commit, on an otherwise idle machine with 32 vCPUs. Each number is one run. Runs before and after were not alternated.

| Append rates | ec88a20 (0.4.0) | Before | After |
|---|---|---|---|
| A fifth | 0 | 11,436; 78 with the added log lines | 0; 0 |
| Full | 0 | 16,912 | 1,158; 1; 0 |

**Remainder.** At the full rates the generator runs about 3 s late, and the last replica is verified at 57 to 61 s, against 54 s at a fifth. The host withheld 121 vCPU
seconds in the worst run. Starvation is the likely cause, but a further wait in the logic is not ruled out. Only that scenario shows it: there is no expected-failure test.

**Tried and undone.** All three variants still had late commits in every run.

| Variant, without the fix | A fifth | Full |
|---|---|---|
| A rebooted replica with one donor postpones its verification only if that donor has committed more | 9,407, while the host withheld 502 s | 2; 8,083 |
| It never postpones it | 9,766 | 8,604; 19,287 |
| An urgent proposal goes to the next committer after 1.5 s instead of 0.4 s | 2,864 | |

The second variant shortened the median verification by up to 2 s, but drops a [comparison that protects the content](bug-rebuild-commits-minority-content.md).

**Test.** `admission_conflicts_only_with_a_change_of_its_own_generation`.
