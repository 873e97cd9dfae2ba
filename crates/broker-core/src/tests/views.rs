use walbroker_catalog::ConsumerSpec;
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};
use walbroker_health::FleetHealth;

use super::fixture::*;
use crate::*;

/// Timeline N is worst by metric N. Timeline 2 has no page server.
fn create_fleet() -> Network {
    let mut network = Network::with_nodes(1, &[1, 2, 3, 100]);
    for (timeline, start, uploaded) in [(0, 100, 900), (1, 500, 500), (2, 700, 800)] {
        for client in &mut network.clients[..3] {
            let progress = Progress {
                start_lsn: Lsn(start),
                page_durable_lsn: Lsn(start),
                uploaded_lsn: Lsn(uploaded),
                ..create_progress(1000)
            };
            client.state.register_timeline(timeline.into(), None);
            client.state.publish_batch(&[(timeline.into(), progress)]);
        }
    }
    network.publish_lsn(3, 0.into(), 990);
    network.publish_lsn(3, 1.into(), 1005);
    network.run_millis(100);
    network
}

fn scan_fleet(network: &Network) -> LagScan {
    let mut scan = LagScan::new(CLUSTER, 1);
    while !network.routers[0].advance_scan(network.now, &mut scan, 2) {}
    scan
}

#[test]
fn scan_ranks_the_timelines_of_one_cluster_by_each_metric() {
    let mut network = create_fleet();
    let other = network.add_client(
        Participant {
            cluster: 2.into(),
            ..create_participant(1, 0)
        },
        None,
    );
    network.publish_lsn(other, 7.into(), 1 << 40);
    network.run_millis(100);
    let scan = scan_fleet(&network);
    assert_eq!(
        [scan.timeline_count, scan.incomplete_count, scan.stale_count],
        [3, 1, 0]
    );
    for (metric, worst, total_bytes) in [
        (LagMetric::Retained, 0, 1700),
        (LagMetric::Upload, 1, 800),
        (LagMetric::Delivery, 2, 310),
    ] {
        let (rankings, metric) = (&scan.rankings, Metric::Lag(metric));
        assert_eq!(
            Vec::from_iter(rankings.iter_timelines(metric).map(|it| it.timeline)),
            [TimelineId::from(worst)]
        );
        assert_eq!(rankings.totals.get_value(metric), total_bytes);
    }
}

#[test]
fn report_is_stale_only_if_its_node_is_silent() {
    let mut network = create_fleet();
    network.get_stream(1, 0).blocks_requests = true;
    network.run_millis(5000);
    let view = network.routers[0].get_timeline(network.now, CLUSTER, TIMELINE, None);
    assert!(view.reports.iter().all(|report| report.age.as_secs() == 5));
    let expected = [false, true, false, false];
    assert!(
        view.reports
            .iter()
            .map(|report| report.is_stale)
            .eq(expected)
    );
    let nodes = network.routers[0].list_nodes(network.now, CLUSTER);
    assert!(nodes.iter().map(|node| node.is_stale).eq(expected));
    assert!(nodes.iter().map(|node| node.report_count).eq([3, 3, 3, 2]));
    assert_eq!(scan_fleet(&network).stale_count, 3);
}

#[test]
fn scan_names_the_timelines_that_lack_a_quorum() {
    let mut network = Network::with_nodes(1, &[1, 2, 3]);
    for (timeline, is_verified) in [(5, false), (6, true), (7, false)] {
        for client in &mut network.clients {
            let progress = Progress {
                is_verified,
                ..create_progress(1000)
            };
            client.state.register_timeline(timeline.into(), None);
            client.state.publish_batch(&[(timeline.into(), progress)]);
        }
    }
    network.run_millis(100);
    let mut scan = LagScan::new(CLUSTER, 0);
    scan.census = Some(Default::default());
    while !network.routers[0].advance_scan(network.now, &mut scan, 2) {}
    let mut health = FleetHealth::from_broker_error("");
    health.finish_census(scan.census.unwrap());
    health.problem_timelines.sort();
    assert_eq!(health.problem_timelines, [5, 7].map(TimelineId::from));
}

#[test]
fn timeline_has_delivery_lag_only_while_it_has_a_consumer() {
    let mut network = create_fleet();
    let external = ConsumerSpec::External(NodeId(5000));
    for (consumer, expected) in [(ConsumerSpec::NONE, (0, 10)), (external, (1, 310))] {
        (network.clients[0].state).register_replica(2.into(), TenantId(0), consumer, Lsn(0));
        network.run_millis(2000);
        let scan = scan_fleet(&network);
        let lag_bytes = scan
            .rankings
            .totals
            .get_value(Metric::Lag(LagMetric::Delivery));
        assert_eq!((scan.incomplete_count, lag_bytes), expected);
    }
}

/// Publishes each timeline, given with its tenant and commit LSN, and scans `millis` later.
fn scan_writes(
    network: &mut Network,
    history: &mut CommitHistory,
    positions: &[(u128, u32, u64)],
    millis: u64,
) -> LagScan {
    for &(timeline, tenant, lsn) in positions {
        let progress = Progress {
            is_verified: true,
            ..create_progress(lsn)
        };
        let state = &mut network.clients[0].state;
        state.register_timeline(timeline.into(), Some(TenantId(tenant)));
        state.publish_batch(&[(timeline.into(), progress)]);
    }
    network.run_millis(millis);
    let mut scan = LagScan::new(CLUSTER, 2);
    scan.rankings.include_tenants();
    scan.snapshot = Some(CommitSnapshot::new(CLUSTER, network.now));
    scan.baseline = history.find_baseline(CLUSTER, network.now);
    while !network.routers[0].advance_scan(network.now, &mut scan, 2) {}
    history.add_snapshot(scan.snapshot.take().unwrap());
    scan
}

#[test]
fn scan_ranks_timelines_and_tenants_by_write_rate() {
    let (mut network, mut history) = (Network::with_nodes(1, &[1]), CommitHistory::default());
    let first = [(0, 7, 1 << 30), (1, 8, 100), (2, 8, 100), (3, 9, 100)];
    assert!(
        scan_writes(&mut network, &mut history, &first, 100)
            .baseline
            .is_none()
    );
    // The large timeline 4 has no earlier position, so all its bytes may be old.
    let second = [(1, 8, 700), (2, 8, 900), (3, 9, 1100), (4, 6, 1 << 30)];
    let rankings = scan_writes(&mut network, &mut history, &second, 2000).rankings;
    let get_rate = |metrics: Metrics| metrics.get_value(Metric::WriteRate);
    let timelines = rankings.iter_timelines(Metric::WriteRate);
    let mut timelines = Vec::from_iter(timelines.map(|it| (get_rate(it.metrics), it.tenant)));
    timelines.sort_unstable();
    assert_eq!(
        timelines,
        [(400, Some(TenantId(8))), (500, Some(TenantId(9)))]
    );
    let tenants = rankings.list_tenants(Metric::WriteRate).into_iter();
    assert_eq!(
        Vec::from_iter(tenants.map(|it| (it.tenant.0, it.timeline_count, get_rate(it.metrics)))),
        [(8, 2, 700), (9, 1, 500)]
    );
    assert_eq!(get_rate(rankings.totals), 1200);

    let idle_scan = scan_writes(&mut network, &mut history, &[], 2000);
    assert!(idle_scan.baseline.is_some());
    assert_eq!(get_rate(idle_scan.rankings.totals), 0);
    assert!(
        scan_writes(&mut network, &mut history, &[], 16_000)
            .baseline
            .is_none()
    );
}
