# One cut-off broker made a healthy fleet critical

**Found by.** A model tester of the broker part.

**Symptom.** The nodes could not reach one of two brokers. Every append committed, but 19 of 40 `status` calls said `no_quorum`, and
the critical alert fired.

**Cause.** `status` took the first answer, and the alert rules the worst broker.

**Fix.** Both use the broker with the fewest disconnected nodes. If that one hears no node, `status` probes them, and those that answer
are unknown instead of down. `WalbrokerBrokerCutOff` names the other broker.

**Cost.** While a node is down, `status` waits for every broker, for up to 3 s, and for up to 2 s more if all nodes are silent.

**Test.** End-to-end `status_does_not_believe_an_isolated_broker`, and the last case of `deploy/prometheus/alerts-test.yml`.

**Open.** The cut-off broker's own page and metrics still show the nodes as down, now beside a finding that it may be cut off. It
receives nothing both when every node is dead and when it is cut off in both directions, and the first must be critical. The test is
`known_issue_page_of_an_isolated_broker_shows_running_nodes_as_down`.
