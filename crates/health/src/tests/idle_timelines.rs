//! Timelines without reports, which only the nodes' groups describe.

use super::*;

/// Six log nodes in three racks, and 60 timelines.
fn create_board(groups: &[(u32, [u32; 3], u64, bool)]) -> HealthBoard {
    let mut roster = create_roster(1);
    for mut entry in roster.nodes.clone() {
        entry.spec.id.0 += 3;
        roster.nodes.push(entry);
    }
    roster.timeline_count = Some(60);
    let mut board = HealthBoard::default();
    for node in 1..=6 {
        let own_groups = groups.iter().filter(|group| group.0 == node);
        let summaries =
            Vec::from_iter(
                own_groups.map(|&(_, members, count, is_verified)| GroupSummary {
                    members: members.map(NodeId),
                    count,
                    is_verified,
                    sample: u128::from(members[0]).into(),
                }),
            );
        let is_unverified = summaries.iter().any(|summary| !summary.is_verified);
        let report = NodeReport {
            node: NodeId(node),
            catalog_version: roster.version,
            roster: Some(roster.clone()),
            findings: Vec::from_iter(is_unverified.then(|| Finding::new(Cause::Unverified, ""))),
            groups: Some(summaries),
            ..NodeReport::default()
        };
        board.handle_report(get_time(0), report);
    }
    board
}

fn list_groups(unverified_nodes: &[u32]) -> Vec<(u32, [u32; 3], u64, bool)> {
    let groups = [([1, 2, 3], 10), ([4, 5, 6], 20), ([2, 3, 4], 30)];
    let expand_group = |(members, count): ([u32; 3], u64)| {
        members.map(|node| (node, members, count, !unverified_nodes.contains(&node)))
    };
    groups.into_iter().flat_map(expand_group).collect()
}

fn take_census(board: &HealthBoard, connected_nodes: &[u32]) -> FleetHealth {
    let mut health = diagnose_board(board, 0, connected_nodes);
    if let Some(census) = health.start_census(board) {
        health.finish_census(census);
    }
    health
}

#[test]
fn idle_timelines_lack_a_quorum_exactly_if_two_of_their_members_are_down() {
    let board = create_board(&list_groups(&[]));
    let health = take_census(&board, &[1, 2, 3, 4, 5, 6]);
    assert_eq!(health.diagnosis.state, HealthState::Ok);
    assert!(health.has_all_log_nodes());
    for (connected_nodes, expected_count) in [
        (&[2, 3, 4, 5, 6][..], 0),
        (&[2, 3, 4, 6], 0),
        (&[3, 4, 5, 6], 10),
        // Each rack has a node that is down.
        (&[2, 3, 4], 20),
        (&[4, 5, 6], 40),
    ] {
        let health = take_census(&board, connected_nodes);
        assert_eq!(
            health.no_quorum_count, expected_count,
            "{connected_nodes:?}"
        );
        let finding = health.diagnosis.find_cause(Cause::NoQuorum);
        assert_eq!(finding.is_some(), expected_count > 0);
        assert!(!health.has_all_log_nodes());
    }
    assert_eq!(
        take_census(&board, &[3, 4, 5, 6]).problem_timelines,
        [1.into()]
    );
}

#[test]
fn idle_timelines_with_two_unverified_members_await_verification() {
    let health = take_census(&create_board(&list_groups(&[5, 6])), &[1, 2, 3, 4, 5, 6]);
    let finding = health.diagnosis.find_cause(Cause::AwaitingVerification);
    assert_eq!(finding.unwrap().detail, "20 timelines");
}

#[test]
fn timeline_that_is_awake_on_a_running_member_is_not_counted_as_idle() {
    let mut groups = list_groups(&[]);
    groups[2].2 = 7;
    assert_eq!(
        take_census(&create_board(&groups), &[3, 4, 5, 6]).no_quorum_count,
        7
    );
    groups.remove(2);
    assert_eq!(
        take_census(&create_board(&groups), &[3, 4, 5, 6]).no_quorum_count,
        0
    );
}

#[test]
fn timeline_awake_on_one_replica_has_a_quorum_with_its_hibernating_members() {
    // One timeline is awake on node 1 alone. Any further one has its other members on dead nodes.
    let board = create_board(&[(2, [1, 2, 3], 1, true), (3, [1, 2, 3], 1, true)]);
    for (connected_nodes, timeline_count, expected_count) in [
        (&[1, 2, 3, 6][..], 1, 0),
        (&[1, 2, 3, 6], 2, 1),
        (&[1, 2, 4, 6], 1, 0),
        (&[1, 4, 6], 1, 1),
    ] {
        let mut health = diagnose_board(&board, 0, connected_nodes);
        let mut census = health.start_census(&board).unwrap();
        for _ in 0..timeline_count {
            census.add_timeline(&super::partial_views::create_view(&[(1, false)]));
        }
        health.finish_census(census);
        assert_eq!(
            health.no_quorum_count, expected_count,
            "{connected_nodes:?}"
        );
    }
}
