//! Appends that overlap the log. The fixture's disks hold zeros.

use walbroker_core::protocol::{Append, Refusal, ReplyBody, RequestBody};
use walbroker_core::timeouts::CACHE_DURATION;
use walbroker_core::{Lsn, MembershipVersion, Term};

use super::fixture::*;
use crate::{Completion, SessionId};

/// Where the log's first 100 bytes are when the resend arrives.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Location {
    Cache,
    Disk,
    UnsyncedWrite,
}

fn send_append(cluster: &mut Cluster, session: SessionId, lsn: u64, data: Vec<u8>) {
    let append = Append {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn: Lsn(lsn),
        commit_lsn: Lsn(0),
        data: data.into(),
    };
    cluster.send_request(session, RequestBody::Append(append));
}

/// Resends bytes 50 to 150 as `byte`, and appends 10 more. The node's reads and syncs are held.
fn start_resend(location: Location, byte: u8) -> (Cluster, SessionId) {
    let mut cluster = Cluster::start();
    let [session, ..] = cluster.open_writer();
    // Tail recovery would end the term.
    cluster.isolate_nodes(&NODES[..1]);
    if location == Location::UnsyncedWrite {
        cluster.held_syncs.insert(NODES[0]);
    }
    cluster.send_request(session, build_append());
    if location != Location::Cache {
        let context = &mut cluster.nodes[0].context;
        (context.cache).evict_entries(cluster.now, 0, CACHE_DURATION);
    }
    cluster.take_replies(session);
    cluster.held_reads.insert(NODES[0], Vec::new());
    send_append(&mut cluster, session, 50, vec![byte; 100]);
    send_append(&mut cluster, session, 150, vec![0; 10]);
    (cluster, session)
}

fn release_disk(cluster: &mut Cluster) {
    cluster.held_syncs.clear();
    for (task, plan) in cluster.held_reads.remove(&NODES[0]).unwrap() {
        let result = Ok(vec![0; plan.get_byte_count() as usize].into());
        cluster.nodes[0].handle_completion(cluster.now, Completion::Read { task, result });
    }
    cluster.deliver_messages();
}

/// Returns the highest acknowledged LSN, and the first refusal.
fn take_outcome(cluster: &mut Cluster, session: SessionId) -> (Lsn, Option<Refusal>) {
    let (mut flush_lsn, mut refusal) = (Lsn(0), None);
    for reply in cluster.take_replies(session) {
        match reply {
            ReplyBody::Flushed(flushed) => flush_lsn = flush_lsn.max(flushed.flush_lsn),
            ReplyBody::Refused(refused) => refusal = refusal.or(Some(refused.refusal)),
            _ => {}
        }
    }
    (flush_lsn, refusal)
}

fn get_flush_lsn(cluster: &mut Cluster) -> Lsn {
    cluster.fetch_state(NODES[0], TIMELINE).progress.flush_lsn
}

const LOCATIONS: [Location; 3] = [Location::Cache, Location::Disk, Location::UnsyncedWrite];

#[test]
fn resend_with_equal_bytes_is_acknowledged() {
    for location in LOCATIONS {
        let (mut cluster, session) = start_resend(location, 0);
        release_disk(&mut cluster);
        assert_eq!(
            take_outcome(&mut cluster, session),
            (Lsn(160), None),
            "{location:?}"
        );
    }
}

#[test]
fn resend_with_other_bytes_is_refused_and_so_is_each_later_append() {
    for location in LOCATIONS {
        let (mut cluster, session) = start_resend(location, 1);
        release_disk(&mut cluster);
        send_append(&mut cluster, session, 100, vec![0; 10]);
        let (flush_lsn, refusal) = take_outcome(&mut cluster, session);
        assert!(
            matches!(refusal, Some(Refusal::Malformed(_))),
            "{location:?}: {refusal:?}"
        );
        assert!(flush_lsn <= Lsn(100), "{location:?}: {flush_lsn}");
        assert_eq!(get_flush_lsn(&mut cluster), Lsn(100), "{location:?}");
    }
}

#[test]
fn held_append_does_not_follow_a_later_vote() {
    let (mut cluster, session) = start_resend(Location::Disk, 0);
    let rival = cluster.open_client(NODES[0]);
    cluster.send_request(rival, build_vote(2));
    release_disk(&mut cluster);
    let (_, refusal) = take_outcome(&mut cluster, session);
    assert!(
        matches!(refusal, Some(Refusal::StaleTerm { .. })),
        "{refusal:?}"
    );
    assert_eq!(get_flush_lsn(&mut cluster), Lsn(100));
}
