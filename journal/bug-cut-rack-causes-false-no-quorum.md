# A cut rack's probes made healthy nodes unreachable

- **Found by** a model tester of consumers and health. Version 0.4.0 has it too.
- **Symptom.** One rack lost the others, but kept the broker. `status` called a healthy log node `unreachable`, and reported `no_quorum` for timelines that committed.
- **Cause.** Two of a node's three probers can be in one rack, and their failures counted although they reached nobody else either.
- **Fix.** A failed probe is ignored if its prober reaches no other rack, while the target has a successful probe from or to a third rack.
- **Rejected.** One vote per rack gives a tie for a node of the cut rack whose probers are in its own and one other.
- **Cost.** If a firewall blocks only the connections into a rack, a prober whose other-rack targets are all there does not count. Such a target can show as `peer_unreachable` instead.
- **Test.** `cut_rack_makes_only_its_own_nodes_unreachable`.
