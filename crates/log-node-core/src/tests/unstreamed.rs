//! Committed bytes that the page server has not applied.

use walbroker_catalog::ConsumerSpec;
use walbroker_core::progress::{NodeRole, Progress, Report};
use walbroker_core::protocol::{ReplyBody, RequestBody, SessionRole};
use walbroker_core::{Lsn, NodeId, Term, TermStart};

use super::fixture::*;

const END_LSN: Lsn = Lsn(100);

/// Returns whether the first node reports the timeline to its health monitor.
fn is_reported(cluster: &Cluster) -> bool {
    let facts = cluster.nodes[0].inspect_health(cluster.now, &[]);
    facts.unstreamed_timelines.contains_key(&TIMELINE)
}

fn report_applied_lsn(cluster: &mut Cluster, node: NodeId, commit_lsn: Lsn) {
    let report = Report {
        timeline: TIMELINE,
        node,
        role: NodeRole::PageServer,
        progress: Progress {
            commit_lsn,
            ..Progress::default()
        },
    };
    cluster.nodes[0].handle_reports(cluster.now, &[report]);
}

#[test]
fn resumed_log_is_announced_and_reported_until_the_page_server_has_applied_it() {
    let mut cluster = Cluster::start();
    cluster.replace_all_disks();
    let consumer = cluster.catalog.get_timeline(TIMELINE).unwrap().consumer;
    let ConsumerSpec::Shard(shard) = consumer else {
        panic!("the timeline has no page server");
    };
    let node = cluster.catalog.get_consumer_node(consumer).unwrap();
    let watch = cluster.open_session(NODES[0], SessionRole::Consumer { node, tenant: None });
    cluster.send_request(watch, RequestBody::WatchShard(shard));
    let has_notice_within = |cluster: &mut Cluster, millis| {
        cluster.run_millis(millis);
        cluster.take_replies(watch).contains(&ReplyBody::Active)
    };
    assert!(!has_notice_within(&mut cluster, 5000));

    let start = TermStart {
        term: Term::from_repair_epoch(1),
        lsn: END_LSN,
    };
    for node in NODES {
        let session = cluster.open_client(node);
        cluster.send_request(session, RequestBody::ResumeFromStore(start));
    }
    assert!(has_notice_within(&mut cluster, 5000) && !is_reported(&cluster));
    assert!(has_notice_within(&mut cluster, 8000) && is_reported(&cluster));

    // Progress restarts the timeout, because the page server then streams from other replicas.
    report_applied_lsn(&mut cluster, node, Lsn(50));
    assert!(!is_reported(&cluster));
    assert!(has_notice_within(&mut cluster, 13_000) && is_reported(&cluster));
    report_applied_lsn(&mut cluster, node, END_LSN);
    assert!(!has_notice_within(&mut cluster, 13_000) && !is_reported(&cluster));
}
