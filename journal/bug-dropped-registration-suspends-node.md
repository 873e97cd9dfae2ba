# A dropped registration suspends its node

**Symptom.** In a history run, the store answered one PUT of `catalog/batches` with 200 and stored nothing. The batch was a rebooted node's registration, which
that node had committed itself. It then reported `wrong_store` until the end of the run. Version 0.5.0 does the same.

**Cause.** Other nodes verify every batch in their own stores, except a node's own registration and an offline client's change: the first node of a fleet has no peer.
The node thus applied and cached a version that only its PUT's status proved, and the fleet then committed another batch of that version.

**Fix.** A batch that nobody else verifies is read back, and the read is the commit's result. A registration also applied the pending batches before it, so it
now first discards a batch that the process has created for others and has not read. Its own create then finds that batch, if it exists.

Rejected: verifying registrations too whenever a link exists. A fleet that restarts as a whole would wait for nodes that are not ready. Reading every batch
back would add a store request to each commit's latency.

**Tests.** `dropped_writes` in the catalog's simulation. Each of its two tests fails without its half of the fix.
