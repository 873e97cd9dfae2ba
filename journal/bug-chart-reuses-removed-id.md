# After "Remove nodes", the chart can never add a node again

**Found by.** A model tester of the contracts with DNS, S3 and Kubernetes.

**Symptom.** The new pod exits at each start with "its id cannot be used again".

**Cause.** A pod's id is its ordinal, and `node remove` retires an id permanently.

**Open.** No fix has been tried. The procedure could drain instead, if health accepts an absent drained node.

**Test.** `known_issue_chart_gives_a_new_pod_the_id_of_a_removed_node`.
