# After "Remove nodes", the chart can never add a node again

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** The new pod exits at each start with "its id cannot be used again".

**Cause.** A pod's id is its ordinal, and `node remove` retires an id permanently.

**Fix.** The chart's `ids` map an ordinal to another id. Each pod has its own configuration file with that id, and the Secret of that id.

**Rejected.** Draining instead of removing leaves an absent node in the catalog, which is `down` for ever. It would also help no fleet that has already removed a node, and no log node whose new volume is in another zone.

**Cost.** The operator picks the new id, and deletes the old volume claim. A change of `ids` restarts the role's pods in turn.

**Tests.** `check_chart_values` in `.ci/steps/check_chart.sh`, and `new_id_joins_at_the_address_of_a_removed_node` for the nodes' side.
