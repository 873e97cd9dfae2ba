use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_core::protocol::Fetch;

use super::fixture::*;
use crate::replication::catch_up::{CatchUp, Priority};

#[test]
fn catch_up_changes_its_donor_only_after_a_slow_fetch() {
    let mut cluster = Cluster::start();
    let (context, peers) = (&mut cluster.nodes[0].context, &NODES[1..]);
    let mut catch_up = CatchUp::new(context, TIMELINE);
    catch_up.retry_with(context, peers[0]);
    catch_up.record_donor_end(Lsn(1 << 30));
    let donors = [10, 1700, 10, 10].map(|fetch_millis| {
        let donor = catch_up
            .select_donor(context, Priority::Urgent, peers)
            .unwrap();
        let fetch = Fetch {
            history: Default::default(),
            commit_lsn: Lsn(0),
            end_lsn: Lsn(0),
            max_bytes: 1 << 20,
        };
        catch_up.start_fetch(context, donor, fetch);
        context.now = context.now + Duration::from_millis(fetch_millis);
        assert!(catch_up.schedule_retry(context, true, false));
        donor
    });
    assert_eq!(donors, [peers[0], peers[0], peers[1], peers[1]]);
}
