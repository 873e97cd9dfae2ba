# An owner whose checkpoints failed was replaced late or never

**Found by.** Model testers of the pages part and of the known bugs.

**Symptom.** With its runs denied, the owner kept its shard and nothing was trimmed for 75 s. With hung connections it was replaced after 29
s.

**Cause.** Only a 5-byte probe at another key decided, and two probes had to time out one after the other.

**Fix.** A checkpoint that is pending for 2 s while the last write has failed counts as a store failure. The cases took 14 s and 18 s. The
second has the 5 s of `store_timeout` before the ten probes of a peer, which distinguish one server's failure from the end of an outage.

**Cost.** A server whose probes succeed gets its shards back once it has none, and loses them again, so a lasting denial moves them
repeatedly.

**Test.** The end-to-end test `owner_whose_runs_are_refused_while_its_probes_succeed_is_replaced`.
