//! Overload on a disk with little bandwidth.

use std::time::Duration;

use crate::fleet::{DISK_BYTES, Fleet, Timeline};

#[test]
fn slow_disk_gets_short_writes_soon_after_an_overload_starts() {
    let mut fleet = Fleet::start(Vec::from([(1, 0), (1, 0), (1, 1), (1, 1), (2, 2)].map(
        |(tenant, writer)| Timeline {
            tenant,
            writer,
            ..Timeline::default()
        },
    )));
    for node in &mut fleet.nodes {
        node.disk_bytes_per_step = DISK_BYTES / 10;
        node.sync_delay = Duration::from_millis(20);
    }
    let mut commit_quiet_record = |heavy_count| {
        assert!(fleet.append_record(4, 100));
        (1..).find(|_| {
            fleet.run_steps(1, 0..heavy_count);
            fleet.is_committed(4..5)
        })
    };
    (0..5).for_each(|_| _ = commit_quiet_record(0));
    let millis: Vec<u32> = (0..40).flat_map(|_| commit_quiet_record(4)).collect();
    // The first full batch takes 0.43 s, and the smallest one 45 ms.
    assert!(millis.iter().all(|&millis| millis < 1000), "{millis:?}");
    assert!(millis[8..].iter().all(|&millis| millis < 250), "{millis:?}");
}
