use super::fixture::*;

fn has_slow_write(cluster: &mut Cluster) -> bool {
    let node = &mut cluster.nodes[0];
    let now = node.context.now;
    node.update_observations(now);
    node.inspect_health(now, &[]).slow_write_duration.is_some()
}

#[test]
fn slow_write_is_reported_for_seconds_after_it_completes() {
    for (write_millis, expected) in [(900, false), (1300, true)] {
        let mut cluster = Cluster::start();
        let sessions = cluster.open_writer();
        cluster.held_syncs.insert(NODES[0]);
        cluster.send_request(sessions[0], build_append());
        cluster.run_millis(write_millis);
        cluster.held_syncs.clear();
        cluster.run_millis(7000);
        assert_eq!(has_slow_write(&mut cluster), expected);
        cluster.run_millis(2000);
        assert!(!has_slow_write(&mut cluster));
    }
}

#[test]
fn pause_of_the_process_during_a_write_is_not_a_slow_write() {
    for (millis_after_pause, expected) in [(0, false), (100, false), (1300, true)] {
        let mut cluster = Cluster::start();
        let session = cluster.open_writer()[0];
        cluster.held_syncs.insert(NODES[0]);
        cluster.send_request(session, build_append());
        cluster.now = cluster.now + std::time::Duration::from_secs(2);
        cluster.run_millis(millis_after_pause);
        cluster.held_syncs.clear();
        cluster.deliver_messages();
        assert!(!cluster.nodes[0].is_writing());
        assert_eq!(has_slow_write(&mut cluster), expected);
    }
}
