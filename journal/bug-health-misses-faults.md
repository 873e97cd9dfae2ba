# Health missed a cut link, an absent consumer and an idle fleet's failing store

**Found by.** A model tester of the known bugs.

**Symptom.** `status` stayed ok for 70 s with two of five log nodes cut from each other, or without the external consumer of a written
timeline, and for 53 s while every PUT failed.

**Cause.** Only a majority of failed probes counted, nothing watched external consumers, and an idle node wrote once a minute.

**Fix.** `peer_unreachable` is a failed probe or a silent session between two nodes that both work. `consumer_absent` needs every
reporting replica to hold a complete segment, with no stream and no new report for 5 s. The consumer's broker session is no evidence,
because it may use only one broker. Two log nodes write a probe object every 4 s. Each fault showed after 5 s, in one run each.

**Cost.** 0.5 PUTs a second for a fleet of any size, or 43,200 versions of 8 bytes a day in a versioned bucket. A log node visits its
timelines with an external consumer once per report. A store failure of only one other idle node still takes a minute to show.

**Test.** `cut_link_is_a_finding_only_between_working_nodes` in `core`, and end-to-end
`absent_external_consumer_is_shown_until_it_is_retired` and `idle_fleet_probes_the_writes_of_its_store`.
