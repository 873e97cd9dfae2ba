//! Cases that a running cluster reaches only by chance. `end_to_end::health` covers each fault.

mod idle_timelines;
mod partial_views;

use std::time::Duration;

use walbroker_catalog::{ConsumerSpec, NodeSpec, TimelineSpec};
use walbroker_core::progress::{
    LeasePromise, NodeLoad, NodeRole, NodeView, Progress, Report, ReportView, Reporter,
    TimelineView,
};
use walbroker_core::{
    CatalogVersion, Instant, LeaseEpoch, Lsn, Membership, ShardId, StreamEpoch, TenantId, Term,
};

use super::*;

const MEMBERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn list_causes(findings: &[Finding]) -> Vec<&str> {
    findings.iter().map(|it| it.cause.as_str()).collect()
}

fn get_time(seconds: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(seconds)
}

fn create_roster(version: u64) -> Roster {
    let create_entry = |id: NodeId| RosterEntry {
        spec: NodeSpec {
            id,
            role: NodeRole::LogNode,
            rack: format!("rack-{id}"),
            address: format!("host:{id}"),
            generation: Default::default(),
            state: Default::default(),
        },
        is_excluded: false,
    };
    Roster {
        version: CatalogVersion(version),
        timeline_count: Some(1),
        nodes: MEMBERS.map(create_entry).into(),
        ..Roster::default()
    }
}

/// Reports for each of `nodes`, whose probes fail for the pairs of prober and target in `failures`.
fn send_reports(board: &mut HealthBoard, seconds: u64, nodes: &[u32], failures: &[(u32, u32)]) {
    let roster = create_roster(1);
    for &id in nodes {
        let probes = roster.list_probed_nodes(NodeId(id)).into_iter();
        let probes = probes.map(|spec| Probe {
            node: spec.id,
            address: spec.address.clone(),
            error: (failures.contains(&(id, spec.id.0))).then(|| "refused".to_owned()),
        });
        let report = NodeReport {
            node: NodeId(id),
            catalog_version: roster.version,
            probes: probes.collect(),
            roster: Some(roster.clone()),
            ..NodeReport::default()
        };
        board.handle_report(get_time(seconds), report);
    }
}

fn diagnose_board(board: &HealthBoard, seconds: u64, connected_nodes: &[u32]) -> FleetHealth {
    let create_session = |&id| NodeView {
        reporter: Reporter {
            node: NodeId(id),
            role: NodeRole::LogNode,
            rack: String::new(),
            incarnation: Default::default(),
        },
        load: Some(NodeLoad::default()),
        age: Duration::ZERO,
        is_stale: false,
        registration_count: 0,
        report_count: 0,
        dirty_count: 0,
    };
    diagnose_fleet(FleetObservation {
        now: get_time(seconds),
        roster: board.get_roster(),
        board,
        sessions: &Vec::from_iter(connected_nodes.iter().map(create_session)),
        is_complete: true,
    })
}

#[test]
fn missing_input_is_never_healthy() {
    let mut board = HealthBoard::default();
    let get_state = |health: FleetHealth| health.diagnosis.state;
    assert_eq!(
        get_state(diagnose_board(&board, 0, &[])),
        HealthState::Unknown
    );
    send_reports(&mut board, 0, &[1, 2, 3], &[]);
    assert_eq!(
        get_state(diagnose_board(&board, 0, &[1, 2, 3])),
        HealthState::Ok
    );
    // Node 3 answers probes without a session, and later all reports are old.
    assert_eq!(
        get_state(diagnose_board(&board, 0, &[1, 2])),
        HealthState::Unknown
    );
    assert_eq!(
        get_state(diagnose_board(&board, 9, &[1, 2, 3])),
        HealthState::Unknown
    );
    let health = diagnose_timeline(&TimelineObservation::default());
    assert_eq!(health.diagnosis.state, HealthState::Unknown);
}

#[test]
fn unreachable_needs_most_probers_and_a_node_that_has_not_just_returned() {
    let mut board = HealthBoard::default();
    // Node 3 is cut off in both directions.
    let failures = [(1, 3), (2, 3), (3, 1), (3, 2)];
    for seconds in 0..7 {
        send_reports(&mut board, seconds, &[1, 2, 3], &failures);
        let findings = diagnose_board(&board, seconds, &[1, 2, 3])
            .diagnosis
            .findings;
        let expected = if seconds < 5 {
            "incomplete_view"
        } else {
            "unreachable"
        };
        assert_eq!(list_causes(&findings), [expected]);
        assert_eq!(findings[0].node, Some(NodeId(3)));
    }
}

#[test]
fn every_node_has_three_probers() {
    for node_count in 4..150 {
        let mut roster = create_roster(1);
        let template = roster.nodes[0].clone();
        roster.nodes = vec![template; node_count];
        for (id, entry) in (0..).zip(&mut roster.nodes) {
            entry.spec.id = NodeId(id);
        }
        let mut counts = vec![0; node_count];
        for prober in (0..node_count as u32).map(NodeId) {
            for spec in roster.list_probed_nodes(prober) {
                counts[spec.id.0 as usize] += usize::from(spec.id != prober);
            }
        }
        assert_eq!(counts, vec![3; node_count]);
    }
}

#[test]
fn older_roster_counts_only_once_no_running_node_has_the_newer_one() {
    let mut board = HealthBoard::default();
    for (seconds, node, version, expected) in [(0, 1, 5, 5), (1, 2, 3, 5), (9, 2, 3, 3)] {
        let report = NodeReport {
            node: NodeId(node),
            catalog_version: CatalogVersion(version),
            roster: Some(create_roster(version)),
            ..NodeReport::default()
        };
        board.handle_report(get_time(seconds), report);
        assert_eq!(board.get_roster().unwrap().version.0, expected);
    }
}

#[test]
fn census_does_not_mistake_a_new_timeline_for_a_lost_quorum() {
    let mut board = HealthBoard::default();
    send_reports(&mut board, 0, &[1, 2], &[(1, 3), (2, 3)]);
    let mut health = diagnose_board(&board, 0, &[1, 2]);
    assert!(health.start_census(&board).is_none());
    health.nodes[1].diagnosis = [Finding::new(Cause::Unverified, "")].into_iter().collect();
    let create_report = |&(node, is_verified)| ReportView {
        report: Report {
            timeline: 1.into(),
            node: NodeId(node),
            role: NodeRole::LogNode,
            progress: Progress {
                is_verified,
                ..Progress::default()
            },
        },
        age: Duration::ZERO,
        is_stale: false,
        has_no_consumer: false,
        fork_lsn: Default::default(),
    };
    for (reports, expected) in [(&[(1, true)][..], 0), (&[(1, true), (2, false)], 1)] {
        let (mut health, mut census) = (health.clone(), health.start_census(&board).unwrap());
        census.add_timeline(&TimelineView {
            timeline: 1.into(),
            reports: reports.iter().map(create_report).collect(),
        });
        health.finish_census(census);
        assert_eq!(health.no_quorum_count, expected);
    }
}

#[test]
fn other_files_are_blamed_only_for_space_that_they_take() {
    for (used_mib, budget_mib, expected) in [
        (100, 1000, &[][..]),
        (100, 500, &[]),
        (550, 1000, &[]),
        (650, 1000, &["disk_pressure"]),
        (650, 950, &["disk_pressure"]),
        (400, 500, &["disk_filled"]),
        (1, 10, &["disk_filled"]),
    ] {
        let log_node = Some(LogNodeFacts {
            load: NodeLoad {
                disk_used_bytes: used_mib << 20,
                disk_budget_bytes: budget_mib << 20,
                ..NodeLoad::default()
            },
            configured_budget_bytes: 1000 << 20,
            ..LogNodeFacts::default()
        });
        let (findings, _) = diagnose_process(&ProcessFacts {
            log_node,
            ..ProcessFacts::default()
        });
        assert_eq!(list_causes(&findings), expected);
    }
}

#[test]
fn each_finding_on_a_rebuild_with_two_contents_names_the_repair() {
    let mut observation = TimelineObservation {
        has_no_consumer: true,
        ..TimelineObservation::default()
    };
    for node in [1, 2, 3] {
        let replica = observation.replicas.entry(NodeId(node)).or_default();
        replica.progress.get_or_insert_default().is_verified = node != 3;
        if node == 3 {
            replica.own_findings = vec![Finding::new(Cause::SegmentMismatch, "")];
        }
    }
    let findings = diagnose_timeline(&observation).diagnosis.findings;
    assert_eq!(list_causes(&findings), ["segment_mismatch", "unverified"]);
    assert!(
        findings
            .iter()
            .all(|it| it.remedy.contains("timeline repair"))
    );
}

#[test]
fn many_runs_are_a_compaction_backlog() {
    let (findings, _) = diagnose_process(&ProcessFacts {
        page_server: Some(PageServerFacts {
            max_run_count: 33,
            ..PageServerFacts::default()
        }),
        ..ProcessFacts::default()
    });
    assert_eq!(list_causes(&findings), ["page_compaction_backlog"]);
}

#[test]
fn durations_become_findings_above_their_limits() {
    let late_causes = [
        "no_source",
        "shards_unclaimed",
        "checkpoint_stalled",
        "streams_paused",
        "upload_late",
    ];
    for (seconds, pending_causes) in [
        (5, &late_causes[..]),
        (15, &["checkpoint_stalled", "upload_late"]),
        (31, &["checkpoint_stalled"]),
        (61, &[]),
    ] {
        let mut expected = late_causes.to_vec();
        expected.retain(|cause| !pending_causes.contains(cause));
        let duration = Duration::from_secs(seconds);
        let (findings, _) = diagnose_process(&ProcessFacts {
            log_node: Some(LogNodeFacts {
                max_upload_wait: duration,
                ..LogNodeFacts::default()
            }),
            page_server: Some(PageServerFacts {
                paused_duration: duration,
                unclaimed_duration: duration,
                isolated_duration: duration,
                pending_checkpoint_duration: duration,
                max_run_count: 32,
            }),
            ..ProcessFacts::default()
        });
        assert_eq!(list_causes(&findings), expected);
    }
}

/// Three replicas that have committed 3,000 bytes in segments of 1,024.
fn create_observation(uploaded_lsn: u64, durable_lsn: u64, start_lsn: u64) -> TimelineObservation {
    let replica = ReplicaObservation {
        progress: Some(Progress {
            flush_lsn: Lsn(3000),
            commit_lsn: Lsn(3000),
            uploaded_lsn: Lsn(uploaded_lsn),
            page_durable_lsn: Lsn(durable_lsn),
            start_lsn: Lsn(start_lsn),
            term: Term(1),
            lease: LeasePromise {
                epoch: LeaseEpoch(1),
                holder: Some(MEMBERS[0]),
            },
            is_verified: true,
        }),
        stream: Some(Default::default()),
        ..ReplicaObservation::default()
    };
    TimelineObservation {
        spec: Some(TimelineSpec {
            id: 1.into(),
            tenant: TenantId(0),
            segment_size: 1024.try_into().unwrap(),
            start_lsn: Lsn(0),
            membership: Membership::new(MEMBERS),
            first_uploader: MEMBERS[0],
            consumer: ConsumerSpec::Shard(ShardId(0)),
        }),
        replicas: MEMBERS.map(|node| (node, replica.clone())).into(),
        applied_lsn: Some(Lsn(3000)),
        ..TimelineObservation::default()
    }
}

#[test]
fn trimming_names_the_lowest_position() {
    for (observation, expected) in [
        (create_observation(1024, 3000, 1024), "upload of segment 1"),
        (
            create_observation(2048, 1500, 1024),
            "durable only up to LSN 1500",
        ),
        (create_observation(2048, 2100, 1024), "may trim to LSN 2048"),
        (create_observation(2048, 2100, 2048), "up to date"),
    ] {
        let description = diagnose_timeline(&observation).blockers.trimming;
        assert!(description.contains(expected), "{description}");
    }
}

#[test]
fn trimming_names_the_step_that_a_lagging_replica_awaits() {
    for (uploaded_lsn, durable_lsn, end_lsn, expected) in [
        (2048, 2100, 3000, "to compare its segments"),
        (1024, 2100, 3000, "to learn from the broker"),
        (2048, 1500, 3000, "to learn from the broker"),
        (2048, 2100, 1500, "to catch up"),
    ] {
        let mut observation = create_observation(2048, 2100, 2048);
        let replica = observation.replicas.get_mut(&MEMBERS[2]).unwrap();
        replica.progress = replica.progress.map(|progress| Progress {
            start_lsn: Lsn(1024),
            uploaded_lsn: Lsn(uploaded_lsn),
            page_durable_lsn: Lsn(durable_lsn),
            commit_lsn: Lsn(end_lsn),
            flush_lsn: Lsn(end_lsn),
            ..progress
        });
        let description = diagnose_timeline(&observation).blockers.trimming;
        assert!(description.contains(expected), "{description}");
    }
}

#[test]
fn blockers_follow_the_loss_of_replicas() {
    let mut observation = create_observation(1024, 0, 0);
    let expectations = [
        ("log node 1 to write", "on 3 verified", HealthState::Ok),
        ("lease to move", "on 2 verified", HealthState::Degraded),
        ("a quorum", "no quorum", HealthState::Critical),
        ("unknown", "no quorum", HealthState::Critical),
    ];
    for (id, (upload, commits, state)) in (1..).zip(expectations) {
        let health = diagnose_timeline(&observation);
        assert!(health.blockers.upload.contains(upload), "{health:?}");
        assert!(health.blockers.commits.contains(commits), "{health:?}");
        assert_eq!(health.diagnosis.state, state);
        let replica = ReplicaObservation {
            node_findings: vec![Finding::new(Cause::NodeDown, "")],
            ..ReplicaObservation::default()
        };
        observation.replicas.insert(NodeId(id), replica);
    }
}

#[test]
fn replica_with_a_stale_epoch_is_not_the_source() {
    let mut observation = create_observation(0, 0, 0);
    observation.applied_lsn = Some(Lsn(2900));
    for (index, expected) in ["100 B behind, receiving from log node 1", "choose a source"]
        .into_iter()
        .enumerate()
    {
        let epoch = StreamEpoch {
            counter: index as _,
            ..StreamEpoch::default()
        };
        observation
            .replicas
            .get_mut(&MEMBERS[index])
            .unwrap()
            .stream = Some((epoch, index == 0));
        let description = diagnose_timeline(&observation).blockers.streaming;
        assert!(description.ends_with(expected), "{description}");
    }
}
