use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use walbroker_core::progress::{LeasePromise, Progress};
use walbroker_core::timeouts::BROKER_HEARTBEAT_INTERVAL;
use walbroker_core::{Instant, LeaseEpoch, Lsn, NodeId, Term, TimelineId};

use super::fixture::*;
use crate::*;

const CLIENT_COUNT: usize = 6;

/// Yields integers of every width, and those at the limits of each width.
fn generate_integer() -> impl Strategy<Value = u64> {
    let bits = prop_oneof![any::<u64>(), Just(u64::MAX), Just(1 << 63), Just(0)];
    (bits, prop_oneof![0..64, 31..64]).prop_map(|(bits, shift)| bits >> shift)
}

/// Runs random operations, and checks each view against what the nodes published.
struct Model {
    network: Network,
    /// The timeline and node of each published value. Its index is the value's `flush_lsn`.
    history: Vec<(TimelineId, NodeId, Progress)>,
    /// The latest value of each registration of a client and a timeline.
    registrations: BTreeMap<(usize, TimelineId), Option<Progress>>,
}

impl Model {
    fn apply_operation(&mut self, kind: u8, index: usize, broker: usize, timeline: TimelineId) {
        let client = &mut self.network.clients[index];
        match kind {
            0..10 => {
                let lsn = self.history.len() as u64;
                let progress = Progress {
                    term: Term(lsn / 32),
                    ..create_progress(lsn)
                };
                self.history
                    .push((timeline, NodeId(index as u32), progress));
                self.registrations.insert((index, timeline), Some(progress));
                client.state.register_timeline(timeline, None);
                client.state.publish_progress(timeline, progress);
            }
            10 => {
                self.registrations.entry((index, timeline)).or_default();
                client.state.subscribe_timeline(timeline);
            }
            11..14 => {
                self.registrations.remove(&(index, timeline));
                client.state.unregister_timeline(timeline);
                client.view.retain(|key, _| key.0 != timeline);
            }
            14 => (0..3).for_each(|timeline| client.state.replay_reports(timeline.into())),
            15 | 16 => self.network.get_stream(index, broker).blocks_requests ^= true,
            17 | 18 => self.network.get_stream(index, broker).blocks_responses ^= true,
            19 if index == 0 => self.network.restart_broker(broker),
            19 => self.network.reconnect_client(index, broker),
            _ => self.run_checked_step(),
        }
    }

    fn run_checked_step(&mut self) {
        let old_views = Vec::from_iter(
            self.network
                .clients
                .iter()
                .map(|client| client.view.clone()),
        );
        self.network.run_millis(20);
        for (index, client) in self.network.clients.iter().enumerate() {
            for (&(timeline, node), &progress) in &client.view {
                assert_eq!(
                    self.history[progress.flush_lsn.0 as usize],
                    (timeline, node, progress)
                );
                assert!(self.registrations.contains_key(&(index, timeline)));
                assert_ne!(node.0 as usize, index);
                let old_progress = old_views[index].get(&(timeline, node));
                assert!(old_progress.is_none_or(|old| old.flush_lsn <= progress.flush_lsn));
            }
        }
    }

    /// Unblocks only broker 0, so that it cannot rely on the other one.
    fn check_convergence(&mut self) {
        for index in 0..CLIENT_COUNT {
            let stream = self.network.get_stream(index, 0);
            (stream.blocks_requests, stream.blocks_responses) = (false, false);
        }
        (0..5).for_each(|_| self.run_checked_step());
        for (&(publisher, timeline), latest) in &self.registrations {
            for (index, client) in self.network.clients.iter().enumerate() {
                if latest.is_some()
                    && index != publisher
                    && self.registrations.contains_key(&(index, timeline))
                {
                    assert_eq!(
                        client.view.get(&(timeline, NodeId(publisher as u32))),
                        latest.as_ref()
                    );
                }
            }
        }
        let statistics = self.network.routers[0].get_statistics();
        assert_eq!(statistics.registration_count, self.registrations.len());
    }
}

/// Returns a publisher's message with two full rows and a delta, and the state before it.
fn prepare_message() -> (Network, ClientMessage) {
    let mut network = Network::with_nodes(1, &[1, 100]);
    for lsns in [[10, 1 << 40, 10], [5, 1 << 20, 300]] {
        network.run_millis(100);
        for (timeline, lsn) in (0..).map(TimelineId::from).zip(lsns) {
            network.clients[1].state.subscribe_timeline(timeline);
            network.publish_lsn(0, timeline, lsn);
        }
    }
    let message = network.clients[0]
        .state
        .poll_message(network.now, 0)
        .unwrap();
    (network, message)
}

fn corrupt_rows(rows: &mut Rows, changes: &[(Index, u8)]) {
    let mut bytes = [&rows.keys[..], &rows.values].concat();
    for (index, value) in changes.iter().take(bytes.len()) {
        *index.get_mut(&mut bytes) = *value;
    }
    rows.values = bytes.split_off(rows.keys.len()).into();
    rows.keys = bytes.into();
}

#[test]
fn truncated_column_ends_only_its_session() {
    let (mut network, message) = prepare_message();
    let session = network.get_stream(0, 0).session;
    for length in 0..message.rows.get_byte_count() {
        let (mut router, mut message) = (network.routers[0].clone(), message.clone());
        match length.checked_sub(message.rows.keys.len()) {
            Some(length) => message.rows.values.truncate(length),
            None => message.rows.keys.truncate(length),
        }
        let result = router.handle_message(Instant::ZERO, session, &message);
        assert_eq!(
            result,
            Err(SessionError::Protocol(ProtocolError::MalformedRows))
        );
        assert_eq!(router.get_statistics().session_count, 1);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_value_arrives_unchanged(
        changes in vec((vec(generate_integer(), 8), 0..4_u8, any::<bool>()), 1..20),
    ) {
        let mut network = Network::with_nodes(1, &[1, 100]);
        network.clients[0].state.register_timeline(TIMELINE, None);
        network.clients[1].state.subscribe_timeline(TIMELINE);
        let mut progress = Progress::default();
        for (values, kind, flag) in changes {
            progress.flush_lsn.0 = progress.flush_lsn.0.wrapping_add(values[0]);
            progress.commit_lsn.0 = progress.commit_lsn.0.wrapping_add(values[1]);
            progress.uploaded_lsn.0 = progress.uploaded_lsn.0.wrapping_add(values[2]);
            progress.page_durable_lsn.0 = progress.page_durable_lsn.0.wrapping_add(values[3]);
            if kind == 0 {
                (progress.start_lsn, progress.term) = (Lsn(values[4]), Term(values[5]));
                let holder = u32::try_from(values[7]).ok().map(NodeId);
                progress.lease = LeasePromise { epoch: LeaseEpoch(values[6]), holder };
                progress.is_verified = flag;
            }
            network.clients[0].state.publish_progress(TIMELINE, progress);
            network.run_millis(60);
            prop_assert_eq!(network.clients[1].view[&(TIMELINE, NodeId(1))], progress);
            let stored = network.routers[0].get_timeline(network.now, CLUSTER, TIMELINE, None);
            prop_assert_eq!(stored.reports[0].report.progress, progress);
        }
    }

    #[test]
    fn views_are_valid_ordered_and_convergent(
        operations in vec((0..28_u8, 0..CLIENT_COUNT, 0..2_usize, 0..3_u128), 1..400),
        broker_count in 1..=2_usize,
    ) {
        let nodes = Vec::from_iter(0..CLIENT_COUNT as u32);
        let network = Network::with_nodes(broker_count, &nodes);
        let mut model = Model { network, history: Vec::new(), registrations: BTreeMap::new() };
        for (kind, client, broker, timeline) in operations {
            model.apply_operation(kind, client, broker % broker_count, timeline.into());
        }
        model.check_convergence();
    }

    /// Whatever a publisher sends, the rows that its subscribers get are well formed. Corrupting
    /// those rows does not make a subscriber yield a timeline that it did not subscribe to.
    #[test]
    fn corrupt_rows_harm_no_other_session(changes in vec(any::<(Index, u8)>(), 1..4)) {
        let (mut network, mut request) = prepare_message();
        let [publisher, subscriber] = [0, 1].map(|client| network.get_stream(client, 0).session);
        corrupt_rows(&mut request.rows, &changes);
        let (router, now) = (&mut network.routers[0], network.now + BROKER_HEARTBEAT_INTERVAL);
        let is_accepted = router.handle_message(now, publisher, &request).is_ok();
        prop_assert_eq!(router.get_deadline(publisher).is_ok(), is_accepted);

        let mut response = router.poll_message(now, subscriber).unwrap().unwrap();
        let client = &mut network.clients[1].state;
        prop_assert_eq!(client.clone().handle_message(now, 0, &response), Ok(()));
        corrupt_rows(&mut response.rows, &changes);
        let _ = client.handle_message(now, 0, &response);
        let reports = client.poll_updates().unwrap_or_default().reports;
        prop_assert!(reports.iter().all(|report| u128::from(report.timeline) < 3));
    }
}
