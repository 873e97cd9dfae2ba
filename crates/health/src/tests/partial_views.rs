//! Conclusions from reports that are incomplete or that disagree.

use walbroker_core::TimelineId;

use super::*;

/// Sends the reports of `nodes` for 6 s, each changed by `adjust`, and diagnoses the fleet.
fn diagnose_reports(
    nodes: &[u32],
    adjust: impl Fn(u32, &mut NodeReport),
) -> (HealthBoard, FleetHealth) {
    let mut board = HealthBoard::default();
    for seconds in 0..=6 {
        send_reports(&mut board, seconds, nodes, &[]);
        for &id in nodes {
            let mut report = board.get_last_report(NodeId(id)).unwrap().clone();
            report.probes.retain(|probe| nodes.contains(&probe.node.0));
            adjust(id, &mut report);
            board.handle_report(get_time(seconds), report);
        }
    }
    let health = diagnose_board(&board, 6, nodes);
    (board, health)
}

/// `reports` has each node's id and whether it is stale. Ids above 3 are page servers.
pub(super) fn create_view(reports: &[(u32, bool)]) -> TimelineView {
    let progress = create_observation(0, 0, 0).replicas[&MEMBERS[0]].progress;
    let create_report = |&(id, is_stale)| ReportView {
        report: Report {
            timeline: 1.into(),
            node: NodeId(id),
            role: if id > 3 {
                NodeRole::PageServer
            } else {
                NodeRole::LogNode
            },
            progress: progress.unwrap(),
        },
        age: Duration::ZERO,
        is_stale,
        has_no_consumer: false,
        fork_lsn: Default::default(),
    };
    TimelineView {
        timeline: 1.into(),
        reports: reports.iter().map(create_report).collect(),
    }
}

fn diagnose_view(
    (board, fleet): &(HealthBoard, FleetHealth),
    reports: &[(u32, bool)],
) -> TimelineHealth {
    let view = create_view(reports);
    diagnose_timeline(&TimelineObservation::from_broker(
        get_time(6),
        board,
        fleet,
        &view,
    ))
}

#[test]
fn cut_link_is_a_finding_only_between_working_nodes() {
    let cuts: [fn(&mut NodeReport); 2] = [
        |report| report.silent_peers = vec![NodeId(2)],
        |report| report.probes[0].error = Some("timeout".into()),
    ];
    for (nodes, cut, expected) in [
        (&[1, 2, 3][..], cuts[0], "peer_unreachable"),
        (&[1, 2, 3], cuts[1], "peer_unreachable"),
        (&[1, 3], cuts[0], "down"),
    ] {
        let (_, health) = diagnose_reports(nodes, |id, report| {
            if id == 1 {
                cut(report)
            }
        });
        assert_eq!(list_causes(&health.diagnosis.findings), [expected]);
    }
}

#[test]
fn stream_is_stalled_only_if_two_replicas_miss_the_page_server_and_none_has_it() {
    for (nodes, missing_count, expected) in [
        (&[1, 2, 3][..], 3, true),
        (&[1, 2, 3], 2, false),
        (&[1, 2], 2, true),
        (&[1], 1, false),
    ] {
        let state = diagnose_reports(nodes, |id, report| {
            (report.unstreamed_timelines)
                .extend((id <= missing_count).then_some((TimelineId::from(1), MEMBERS)));
        });
        let timeline = diagnose_view(&state, &[(1, false), (2, false), (3, false)]);
        for diagnosis in [state.1.diagnosis, timeline.diagnosis] {
            let finding = diagnosis.find_cause(Cause::StreamStalled);
            assert_eq!(finding.is_some(), expected, "{nodes:?}: {diagnosis:?}");
        }
    }
}

#[test]
fn replicas_that_answer_a_client_form_a_quorum_without_a_link_between_them() {
    for has_answered in [false, true] {
        let mut observation = create_observation(0, 0, 0);
        let causes = [Cause::Unreachable, Cause::Unreachable, Cause::NodeDown];
        for (replica, cause) in observation.replicas.values_mut().zip(causes) {
            replica.node_findings = vec![Finding::new(cause, "")];
            replica.has_answered = has_answered && cause == Cause::Unreachable;
        }
        let diagnosis = diagnose_timeline(&observation).diagnosis;
        assert_eq!(
            diagnosis.find_cause(Cause::NoQuorum).is_none(),
            has_answered
        );
    }
}

#[test]
fn consumer_is_absent_only_if_every_reporting_replica_misses_it() {
    for (nodes, expected) in [(&[1, 2, 3][..], false), (&[1, 2], true)] {
        let state = diagnose_reports(nodes, |id, report| {
            (report.unconsumed_timelines)
                .extend((id < 3).then_some((TimelineId::from(1), MEMBERS)));
        });
        let timeline = diagnose_view(&state, &[(1, false), (2, false), (3, false)]);
        for diagnosis in [state.1.diagnosis, timeline.diagnosis] {
            assert_eq!(
                diagnosis.find_cause(Cause::ConsumerAbsent).is_some(),
                expected
            );
        }
    }
}

#[test]
fn running_node_that_is_excluded_counts_toward_no_quorum() {
    let mut state = diagnose_reports(&[1, 2], |id, report| report.is_excluded = id == 2);
    let (mut census, reports) = (
        state.1.start_census(&state.0).unwrap(),
        [(1, false), (2, false)],
    );
    census.add_timeline(&create_view(&reports));
    state.1.finish_census(census);
    assert_eq!(state.1.no_quorum_count, 1);
    assert_eq!(
        diagnose_view(&state, &reports).diagnosis.findings[0].cause,
        "no_quorum"
    );
}

#[test]
fn replica_of_a_returning_node_counts_once_its_own_peers_have_admitted_it() {
    let reports = [(1, false), (2, false), (3, true)];
    // With two reports, the unknown third member may be the unconfirmed peer.
    for (peer, report_count, has_quorum) in [(9, 3, true), (3, 3, false), (9, 2, false)] {
        let mut state = diagnose_reports(&[1, 2], |id, report| {
            if id == 2 {
                (report.is_excluded, report.unconfirmed_peers) = (true, vec![NodeId(peer)]);
            }
        });
        let (mut census, reports) = (
            state.1.start_census(&state.0).unwrap(),
            &reports[..report_count],
        );
        census.add_timeline(&create_view(reports));
        state.1.finish_census(census);
        assert_eq!(state.1.no_quorum_count, u64::from(!has_quorum));
        let diagnosis = diagnose_view(&state, reports).diagnosis;
        assert_eq!(diagnosis.find_cause(Cause::NoQuorum).is_none(), has_quorum);
    }
}

#[test]
fn lost_quorum_names_a_move_only_if_its_abort_restores_the_quorum() {
    for (unverified_count, expected) in [(1, true), (2, false)] {
        let mut observation = create_observation(0, 0, 0);
        let (leaving, joining) = (MEMBERS[2], NodeId(4));
        observation.spec.as_mut().unwrap().membership.replacement =
            Some(walbroker_core::Replacement { leaving, joining });
        let mut unverified = observation.replicas[&leaving].clone();
        unverified.progress.as_mut().unwrap().is_verified = false;
        for &node in MEMBERS[..unverified_count].iter().chain([&joining]) {
            observation.replicas.insert(node, unverified.clone());
        }
        let diagnosis = diagnose_timeline(&observation).diagnosis;
        let finding = diagnosis.find_cause(Cause::AwaitingVerification).unwrap();
        assert_eq!(
            finding.detail.contains("move from node 3 to node 4"),
            expected
        );
    }
}

#[test]
fn expired_reports_of_dead_nodes_do_not_restore_a_quorum() {
    let health = diagnose_view(&diagnose_reports(&[3], |_, _| {}), &[(3, false)]);
    assert_eq!(health.diagnosis.findings[0].cause, "no_quorum");
}

#[test]
fn silent_consumer_has_no_known_position() {
    let reports = [(1, false), (2, false), (3, false), (1001, true)];
    let health = diagnose_view(&diagnose_reports(&[1, 2, 3], |_, _| {}), &reports[..3]);
    assert_eq!(health.diagnosis.state, HealthState::Unknown);
    let state = diagnose_reports(&[1, 2, 3], |_, report| {
        report.replicas = vec![ReplicaDetail {
            spec: create_observation(0, 0, 0).spec.unwrap(),
            consumer_node: Some(NodeId(1001)),
            stream_epoch: StreamEpoch::default(),
            is_streaming: true,
            is_hibernating: false,
        }];
    });
    let description = diagnose_view(&state, &reports).blockers.streaming;
    assert!(description.starts_with("unknown"), "{description}");
}

#[test]
fn stream_is_stalled_only_if_it_waits_at_one_position_in_every_sample() {
    let mut tracker = StallTracker::default();
    for seconds in 0..15 {
        let intermittent = (seconds != 7).then_some((3.into(), Lsn(0)));
        let streams = [(1.into(), Lsn(0)), (2.into(), Lsn(seconds))].into_iter();
        let stalls = tracker.find_stalls(get_time(seconds), streams.chain(intermittent));
        let expected = Vec::from_iter((seconds > 10).then_some(TimelineId::from(1)));
        assert_eq!(Vec::from_iter(stalls.iter().map(|it| it.0)), expected);
    }
}

#[test]
fn follower_lags_once_it_misses_a_commit_for_ten_seconds_although_it_advances() {
    // The log grows by 100 bytes a second.
    for (applied_rate, has_source, expected) in
        [(99, true, false), (1, true, true), (0, false, true)]
    {
        let mut tracker = FollowerLagTracker::default();
        for seconds in 0..15 {
            let commit_lsn = has_source.then_some(Lsn(100 * (seconds + 1)));
            let backlog = [(1.into(), Lsn(applied_rate * seconds), commit_lsn)];
            let lag = tracker.find_lag(get_time(seconds), backlog.into_iter());
            assert_eq!(lag.is_some(), expected && seconds > 10, "{applied_rate}");
        }
    }
}

#[test]
fn cut_rack_makes_only_its_own_nodes_unreachable() {
    for rack_sizes in [[1, 1, 1], [2, 2, 2], [3, 1, 1], [47, 47, 46]] {
        let mut roster = create_roster(1);
        roster.nodes = (roster.nodes.iter().zip(rack_sizes))
            .flat_map(|(entry, size)| vec![entry.clone(); size as usize])
            .collect();
        let ids = Vec::from_iter(1..=roster.nodes.len() as u32);
        for (&id, entry) in ids.iter().zip(&mut roster.nodes) {
            entry.spec.id = NodeId(id);
        }
        let is_cut = |node: NodeId| node.0 <= rack_sizes[0];
        let mut board = HealthBoard::default();
        for seconds in 0..=6 {
            for node in ids.iter().copied().map(NodeId) {
                let probes = roster
                    .list_probed_nodes(node)
                    .into_iter()
                    .map(|spec| Probe {
                        node: spec.id,
                        address: spec.address.clone(),
                        error: (is_cut(node) != is_cut(spec.id)).then(|| "timeout".to_owned()),
                    });
                let report = NodeReport {
                    node,
                    catalog_version: roster.version,
                    probes: probes.collect(),
                    roster: Some(roster.clone()),
                    ..NodeReport::default()
                };
                board.handle_report(get_time(seconds), report);
            }
        }
        let mut nodes = diagnose_board(&board, 6, &ids).nodes;
        nodes.retain(NodeHealth::is_unavailable);
        assert!(!nodes.is_empty(), "{rack_sizes:?}");
        assert!(nodes.iter().all(|node| is_cut(node.id)), "{rack_sizes:?}");
    }
}

#[test]
fn commits_wait_for_a_needed_replica_that_lags_while_reads_fail() {
    for (is_peer_down, are_reads_failing, expected) in [
        (
            true,
            true,
            "waiting for log node 3 to catch up from LSN 1000",
        ),
        (false, true, "possible"),
        (true, false, "possible"),
    ] {
        let mut observation = create_observation(0, 0, 0);
        let mut replicas = Vec::from_iter(observation.replicas.values_mut());
        (replicas[0].own_findings)
            .extend(are_reads_failing.then(|| Finding::new(Cause::ReadsFailing, "")));
        replicas[1].is_excluded = is_peer_down;
        let progress = replicas[2].progress.as_mut().unwrap();
        (progress.flush_lsn, progress.commit_lsn) = (Lsn(1000), Lsn(1000));
        let description = diagnose_timeline(&observation).blockers.commits;
        assert!(description.starts_with(expected), "{description}");
    }
}

#[test]
fn commits_wait_for_a_needed_replica_behind_the_trim_point_while_the_store_fails() {
    for (start_lsn, expected) in [
        (
            Lsn(1024),
            "waiting for log node 3 to catch up from LSN 1000",
        ),
        (Lsn(0), "possible"),
    ] {
        let mut observation = create_observation(0, 0, 0);
        let mut replicas = Vec::from_iter(observation.replicas.values_mut());
        replicas[0].progress.as_mut().unwrap().start_lsn = start_lsn;
        replicas[1].is_excluded = true;
        (replicas[2].node_findings).push(Finding::new(Cause::StoreFailing, ""));
        let progress = replicas[2].progress.as_mut().unwrap();
        (progress.flush_lsn, progress.commit_lsn) = (Lsn(1000), Lsn(1000));
        let description = diagnose_timeline(&observation).blockers.commits;
        assert!(description.starts_with(expected), "{description}");
    }
}

#[test]
fn replicas_that_answer_the_broker_form_a_quorum_without_a_link_between_them() {
    for has_answered in [false, true] {
        let (mut board, _) = diagnose_reports(&[1, 2], |_, report| {
            report.probes[0].error = Some("timeout".into());
        });
        let targets = board.select_probe_targets(get_time(6)).nodes;
        let targets = Vec::from_iter(targets.iter().map(|entry| entry.spec.id));
        assert_eq!(targets, MEMBERS[..2]);
        board.set_answering_nodes(targets.into_iter().filter(|_| has_answered).collect());
        let mut health = diagnose_board(&board, 6, &[1, 2]);
        let reports = [(1, false), (2, false)];
        if let Some(mut census) = health.start_census(&board) {
            census.add_timeline(&create_view(&reports));
            health.finish_census(census);
        }
        let causes = ["no_quorum", "unreachable", "unreachable", "down"];
        let expected = &causes[usize::from(has_answered)..];
        assert_eq!(list_causes(&health.diagnosis.findings), expected);
        let timeline = diagnose_view(&(board, health), &reports).diagnosis;
        assert_eq!(timeline.find_cause(Cause::NoQuorum).is_none(), has_answered);
    }
}
