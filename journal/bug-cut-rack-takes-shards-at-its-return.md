# A returning zone took the shards of the survivors

**Found by.** A run with 90 log nodes and 45 page servers on separate machines, in which one of three zones was cut off for 20 s.

**Symptom.** Within seconds of the zone's return, working servers lost all their shards. Their replacements had to replay three times their load, and delivery stalled for up to 8 s.

**Wrong guess.** Busy servers miss probes, and are taken for failed. That may have prolonged it, but the first moves came too early for five silent rounds.

**Cause.** A server with silent peers decides by five log nodes whether it is the one that is cut off. A hash chose them, so for a fifth of the servers three were in their own zone.
Five of the 15 servers that were cut off planned 148 to 812 changes, which could not commit without the store. Two such plans were under way when the zone returned.
With consecutive ids in one zone, the majority of the probed peers could mislead a server in the same way.

**Fix.** The sample takes the racks in turn, and a majority of peers counts only with one outside the server's rack. Neither was repeated on separate machines.

**Test.** `servers_in_a_rack_that_is_cut_off_plan_no_move`.
