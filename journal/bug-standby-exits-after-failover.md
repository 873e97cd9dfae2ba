# A streaming standby exited after a failover to a more advanced one

**Found by.** A model tester of the PostgreSQL commands.

**Symptom.** PostgreSQL stopped with "according to history file, WAL location ... belongs to timeline 1".

**Cause.** `restore-wal` returned the new timeline's first file before it reached the switch LSN.

**Fix.** Until then it reports a miss, and PostgreSQL restores the predecessor's file, which has the same bytes. Sibling timelines
also supply the prefix, so that file cannot reach further.

**Cost.** None.

**Test.** `postgres::standbys::streaming_standby_follows_a_promotion_beyond_the_sealed_end`.

**Rejected or open.** The first version always reported a miss. A standby that had received WAL beyond the switch then replayed it
after a restart. Its own file now supplies the prefix instead, if the record after the switch ends in that segment:
`restarted_standby_does_not_replay_what_it_received_beyond_the_promotion`.
