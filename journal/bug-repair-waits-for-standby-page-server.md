# A repair never succeeded beside a standby page server

**Found by.** A model tester of the core.

**Symptom.** With two page servers and `--no-followers`, every `timeline repair` failed with "no answer within 3s" from a healthy server.

**Cause.** The repair asked for each server's position by reading a page. A standby holds a read, because it may be about to load the shard.

**Fix.** `GetPageRequest.is_position_only` returns the position at once, and builds no page. A server of 0.6.0 ignores the field, and answers as before.

**Cost.** None.

**Test.** `repair_succeeds_beside_a_standby_page_server` in `end-to-end`.
