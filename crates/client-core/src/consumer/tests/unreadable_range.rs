use super::*;

#[test]
fn subscriptions_at_an_unreadable_range_back_off_and_resume_when_it_returns() {
    let (mut fixture, nodes) = start_stream();
    for node in nodes {
        fixture.get_node(node).read_refusal = Some(Refusal::Unverified);
    }
    fixture.commit_bytes(100);
    fixture.run_millis(10_000);
    for node in nodes {
        fixture.get_node(node).handled_requests.clear();
    }
    fixture.run_millis(60_000);
    for node in nodes {
        let subscription_count = (fixture.nodes[&node].handled_requests.iter())
            .filter(|request| matches!(request, RequestBody::Subscribe(_)))
            .count();
        assert!(
            (20..=80).contains(&subscription_count),
            "node {node} got {subscription_count} subscriptions in 60 s"
        );
    }
    fixture.get_node(nodes[2]).read_refusal = None;
    fixture.run_millis(3000);
    assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(200));
}
