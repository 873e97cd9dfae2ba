# One cut-off broker made a healthy fleet critical

**Found by.** A model tester of the broker part.

**Symptom.** The nodes could not reach one of two brokers. Every append committed, but 19 of 40 `status` calls said `no_quorum`, and
the critical alert fired.

**Cause.** `status` took the first answer, and the alert rules the worst broker.

**Fix.** Both use the broker with the fewest disconnected nodes. If that one hears no node, `status` probes them, and those that answer
are unknown instead of down. `WalbrokerBrokerCutOff` names the other broker.

**Cost.** While a node is down, `status` waits for every broker, for up to 3 s, and for up to 2 s more if all nodes are silent.

**Test.** End-to-end `status_does_not_believe_an_isolated_broker`, and the last case of `deploy/prometheus/alerts-test.yml`.

**Second fix.** The cut-off broker's own page and metrics still showed the nodes as down. A broker without any current report of a cluster now
probes the nodes of its last roster, as `status` does. Those that answer are unknown. A background task does it, so that no query waits.
Test: `page_of_a_broker_that_no_node_reaches_shows_only_dead_nodes_as_down`.

**Its cost.** A broker opens connections to nodes, about once a second and only while it hears none. A firewall that forbids them restores the old
behaviour. The nodes can show as down until the first round of probes ends.

**Why the rest cannot be fixed.** A broker that is cut off in both directions receives nothing, exactly as when every node's machine has lost power,
and that must be critical. Its page then also says that it may be cut off. The test is
`known_issue_page_of_an_isolated_broker_shows_running_nodes_as_down`.

**Ended in 0.6.0.** That argument shows that the state is critical, and not that the nodes are down. A broker with no session and no probe answer now has the one
critical finding `no_contact`, and shows each node as `not_reporting`. A fleet that really is down gets the same, in `status` too. The gauge of timelines without a quorum
still counts all of them, so that an alert on it keeps firing. The test is `page_of_an_isolated_broker_is_critical_and_shows_no_node_as_down`.
