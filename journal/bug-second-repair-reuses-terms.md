# A second repair lowered the term

- **Found by** a model tester of the catalog.
- **Symptom.** A timeline lost every disk twice, and was opened 500 times in between. The next term was about 490 below the last. A subscriber hung, and a deposed writer's append was later acknowledged.
- **Cause.** A repair took the Unix time in seconds as the term, because terms rise more slowly. But after one repair they start at that time, and each opening adds one.
- **Fix.** The upper 32 bits are the sum of all nodes' disk generations, which every empty disk raises. The time stays in the lower bits.
- **Rejected.** The generations of the members alone fall with a move. The catalog's version reaches the sealed terms within four years at ten versions a second.
- **Cost.** Terms after a repair exceed 2^32.
- **Test.** `second_repair_repeats_no_term_although_openings_have_outrun_the_clock`.
- **The command of 0.6.0** still sent the time alone, and so lowered the term of a timeline that the new one had repaired. A model tester found that. An empty disk cannot know of the earlier repair, so
  nodes refuse every term below 2^32: `resumption_with_the_term_of_version_0_6_0_changes_nothing`.
