# False 404s made a node refuse its restored backup

- **Found by** the store-fault simulation, with seed 4303001489.
- **Symptom.** A node had changed its address twice, and a backup from the first address was restored on its present machine. The store hid
  the second change, so the start was refused as superseded, which a supervisor does not retry.
- **Cause.** A registration commits only if the node's entry is current, but a refusal rested on a 404 at the end of the chain.
- **Fix.** Before it reports `Superseded`, the node commits changes without effect that require the entry. If that has changed, it plans
  again. A directory that has met another live process with its id is refused at once, as before.
- **Cost.** Each other refusal as superseded adds one batch that changes nothing, and waits while the store refuses it.
- **Test.** `restored_backup_is_admitted_although_the_store_hides_its_last_address_change`. The simulation's start-up makes the same check.
