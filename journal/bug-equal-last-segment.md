# A diverged server passed the comparison of its last bytes

**Found by.** A model tester of the PostgreSQL integration, who showed it for a gateway and suspected it for `init --name`.

**Symptom.** A primary from a disk snapshot, whose slot was invalidated, continued the log. It lacked 80 acknowledged rows.

**Cause.** Without a usable slot, a gateway compared the last 32 KiB, which are zeros after a WAL switch. `init --name` compared the last segment, which is equal too if it has no timestamp.

**Fix.** Both compare from the segment in which the last transaction ends. If the server has removed that, they compare all that it has, which must include a checkpoint. A database
that is started on a new disk after idle restarts has no other evidence. Comparing the whole last segment, as `ingest` did, was not enough: the test's two servers have two equal segments.

**Wrong guess.** The first test wrote logical messages, and passed without the fix: those records differed between the two servers. Insertions of an open transaction do not.

**Cost.** A server without a usable slot is refused if its remaining WAL below the log's end has neither record.

**Tests.** `postgres::ownership::init_refuses_a_diverged_server_whose_last_segment_is_equal` and `gateways_refuse_a_diverged_server_whose_slot_proves_nothing`.
