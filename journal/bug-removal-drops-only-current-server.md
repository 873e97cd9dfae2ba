# `node remove` retired a shard's only current page server

- **Found by** a model tester of the page servers, by reading. Reproduced with processes.
- **Symptom.** The command completed while no other server had loaded the shards, so their reads waited.
- **Cause.** It waited only for the change of ownership. A drained server goes on as the follower, but a removed one drops its shards.
- **Fix.** Before it retires the ids, the command probes the servers until each shard has been seen no further behind on a remaining one.
- **Cost.** It takes as long as that catch-up, and 5 s more for a frozen server. It fails after `--stall-timeout` without progress.
- **Test.** `page_server_is_removed_only_once_another_has_caught_up`.
