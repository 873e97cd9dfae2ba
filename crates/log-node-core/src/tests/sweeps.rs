//! The periodic work of a node with many replicas.

use super::fixture::*;
use crate::TICK_INTERVAL;
use crate::sweep::MAX_REPLICAS_PER_TICK;

#[test]
fn tick_maintains_a_bounded_number_of_replicas_and_a_sweep_reaches_all() {
    let replica_count = 7 * MAX_REPLICAS_PER_TICK;
    let mut cluster = Cluster::start_with_timelines(replica_count as u128);
    // Ends the current sweep.
    cluster.run_millis(150);
    for timeline in 1..=replica_count as u128 {
        cluster.nodes[0].wake_replica(timeline.into());
    }
    let mut count = cluster.nodes[0].replicas.count_nonquiescent();
    assert_eq!(count, replica_count);
    for _ in 0..10 {
        cluster.run_millis(TICK_INTERVAL.as_millis() as u64);
        let remaining_count = cluster.nodes[0].replicas.count_nonquiescent();
        assert!(count - remaining_count <= MAX_REPLICAS_PER_TICK);
        count = remaining_count;
    }
    assert_eq!(count, 0);
}
