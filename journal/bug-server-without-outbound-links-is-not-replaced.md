# A page server that reached no node was not replaced

- **Found by** a model tester, as a lead. A model developer reproduced it with processes.
- **Symptom.** A firewall dropped a server's connections to log nodes and peers, but let others connect to it. It kept its empty shards, and a
  timeline created there had its first checkpoint only after 12 s. It also stayed the follower of 20 shards that it could not replay, so they
  had one working server. Reads succeeded, and `status` was critical.
- **Cause.** A server without log nodes gives its shards away only while its peers' replies show that they work, and this one got no reply.
  Its peers saw it answer, and took only the shards whose timelines lacked a source.
- **Fix.** A server whose peer accepts no shards and reaches no page server, without a shutdown or a store failure, probes the log nodes.
  After 8 rounds in which most of them answer, it replaces that peer. An outage of the log nodes therefore still moves nothing.
- **Cost.** Those probes. A server that reaches no peer, and whose checkpoints stall without an error, gives the same reply and is replaced too.
- **Tests.** `server_that_answers_but_reaches_no_node_is_replaced_in_all_shards_until_it_recovers`.
  `server_that_reaches_no_peer_keeps_its_shards_through_an_outage_of_the_log_nodes` guards the exception.
