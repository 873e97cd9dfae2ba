use super::*;

fn send_reply(fixture: &mut Fixture, node: NodeId, body: ReplyBody) {
    let timeline = TIMELINE;
    let event = LinkEvent::Responses(vec![Response::Reply { timeline, body }]);
    fixture.consumers[0].handle_link_event(node, event);
}

fn hibernate_replica(fixture: &mut Fixture, node: NodeId) {
    let stream = fixture.get_node(node).streams.remove(&(0, TIMELINE));
    let refused = Refused {
        tag: RequestTag::Stream(stream.unwrap().epoch),
        refusal: Refusal::Hibernating,
    };
    send_reply(fixture, node, ReplyBody::Refused(Box::new(refused)));
}

#[test]
fn stream_ends_once_two_members_hibernate_and_a_notice_reports_the_wake_up() {
    let (mut fixture, [primary, standby, third]) = start_stream();
    hibernate_replica(&mut fixture, primary);
    assert_eq!(fixture.consumers[0].take_activities(), []);
    hibernate_replica(&mut fixture, standby);
    assert!(!fixture.consumers[0].has_stream(TIMELINE));
    send_reply(&mut fixture, third, ReplyBody::Active);
    let expected = [Activity::Hibernated(TIMELINE), Activity::Woken(TIMELINE)];
    assert_eq!(fixture.consumers[0].take_activities(), expected);
}

#[test]
fn wake_up_does_not_wait_for_a_member_that_has_just_failed() {
    for failed_node in [1, 2, 3].map(NodeId) {
        let (mut fixture, nodes) = start_stream();
        fixture.consumers[0].remove_timeline(TIMELINE);
        fixture.run_millis(STEP_MILLIS);
        fixture.get_node(failed_node).is_silent = true;
        for node in nodes.into_iter().filter(|&node| node != failed_node) {
            send_reply(&mut fixture, node, ReplyBody::Active);
        }
        fixture.add_timeline(TIMELINE, [1, 2, 3]);
        fixture.run_millis(25);
        assert_eq!(fixture.applied_lsns[&TIMELINE], Lsn(100), "{failed_node}");
    }
}
