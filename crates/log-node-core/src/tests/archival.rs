//! When an idle timeline's bytes are stored.

use walbroker_catalog::testing::{build_catalog, create_timelines};
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::Lsn;

use super::fixture::*;
use super::offloads::commit_range;
use crate::{Action, LogNodeSettings};

#[test]
fn two_commits_at_one_instant_are_archived_after_the_hibernation() {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(TIMELINE)
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    let mut cluster = Cluster::start_with_catalog(catalog);
    let sessions = cluster.open_writer();
    commit_range(&mut cluster, sessions, 0..100);
    commit_range(&mut cluster, sessions, 100..200);
    cluster.run_millis(LogNodeSettings::default().archive_after.as_millis() as u64);
    assert!(
        cluster
            .nodes
            .iter()
            .all(|node| node.replicas.get_count() == 0)
    );
    let ranges = cluster
        .store_actions
        .iter()
        .map(|(_, action)| match action {
            Action::Archive { plan, .. } => plan.range.clone(),
            action => panic!("unexpected action {action:?}"),
        });
    assert_eq!(Vec::from_iter(ranges), vec![Lsn(0)..Lsn(200); 3]);
}
