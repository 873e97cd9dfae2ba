//! Connects clients to a router, and damages some of the messages between them.

use std::time::Duration;

use walbroker_broker_core::{ClientState, Participant, Router, RouterSettings, Rows, SessionId};
use walbroker_core::Instant;

use super::values::Input;

/// Panics if the router or a client does, or if closed sessions leave registrations behind.
pub(crate) fn run_inputs(data: &[u8]) {
    let (input, mut now) = (&mut Input(data), Instant::default());
    let mut router = Router::new(RouterSettings::default());
    let mut clients = [(); 3].map(|()| (ClientState::new(1, 0), None));
    while !input.0.is_empty() {
        now = now + Duration::from_millis(20);
        let (client, session) = &mut clients[input.take_index(3)];
        match (input.take_index(8), *session) {
            (0, _) => client.register_timeline(input.take_value(), input.take_value()),
            (1, _) if input.take_index(4) == 0 => client.unregister_timeline(input.take_value()),
            (1..4, _) => client.publish_progress(input.take_value(), input.take_value()),
            (_, None) => {
                let participant = Participant {
                    cluster: 1.into(),
                    reporter: input.take_value(),
                };
                *session = router
                    .open_session(now, participant, input.take_value())
                    .ok();
                client.open_session(0);
            }
            (_, Some(id)) => {
                if exchange_messages(input, now, &mut router, client, id).is_none() {
                    router.close_session(id);
                    client.close_session(0);
                    *session = None;
                }
            }
        }
        client.poll_updates();
    }
    for session in clients.iter().filter_map(|(_, session)| *session) {
        router.close_session(session);
    }
    assert_eq!(router.get_statistics().registration_count, 0);
}

/// Returns `None` if either side ends the session.
fn exchange_messages(
    input: &mut Input<'_>,
    now: Instant,
    router: &mut Router,
    client: &mut ClientState,
    session: SessionId,
) -> Option<()> {
    if let Some(mut message) = client.poll_message(now, 0) {
        match input.take_index(32) {
            1 => message.registrations.push(input.take_value()),
            2 => message.removed_handles.push(input.take_value()),
            _ => mutate_message(input, &mut message.rows, &mut message.acknowledged_cost),
        }
        router.handle_message(now, session, &message).ok()?;
    }
    if let Some(mut message) = router.poll_message(now, session).ok()? {
        mutate_message(input, &mut message.rows, &mut message.acknowledged_cost);
        client.handle_message(now, 0, &message).ok()?;
    }
    Some(())
}

fn mutate_message(input: &mut Input<'_>, rows: &mut Rows, acknowledged_cost: &mut u64) {
    loop {
        match input.take_index(32) {
            1 => *acknowledged_cost = input.take_value(),
            2 => input.mutate_bytes(&mut rows.keys),
            3..5 => input.mutate_bytes(&mut rows.values),
            _ => return,
        }
    }
}
