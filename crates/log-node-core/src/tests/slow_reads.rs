//! Reads of the first node's disk that last longer than a term.

use std::ops::Range;

use walbroker_core::protocol::*;
use walbroker_core::{Lsn, MembershipVersion, Term};

use super::fixture::*;
use crate::{Completion, SessionId};

const CACHE_BYTES: u64 = 1 << 20;

/// Returns the sessions of the writer of term 1.
fn start_cluster(cache_bytes: u64) -> (Cluster, [SessionId; 3]) {
    let mut cluster = Cluster::start();
    cluster.nodes[0].context.settings.cache_bytes = cache_bytes;
    cluster.held_reads.insert(NODES[0], Vec::new());
    let sessions = cluster.open_writer();
    (cluster, sessions)
}

/// Fills `range` with `byte`. An empty `range` claims that its start is committed.
fn append_bytes(
    cluster: &mut Cluster,
    sessions: &[SessionId],
    term: u64,
    range: Range<u64>,
    byte: u8,
) {
    let append = Append {
        membership_version: MembershipVersion(1),
        term: Term(term),
        lsn: Lsn(range.start),
        commit_lsn: Lsn(if range.is_empty() { range.start } else { 0 }),
        data: vec![byte; range.count()].into(),
    };
    for &session in sessions {
        cluster.send_request(session, RequestBody::Append(append.clone()));
    }
}

/// Elects term 2 with the votes of the other two nodes.
fn run_election(cluster: &mut Cluster, sessions: &[SessionId; 3], adopted_lsn: u64) {
    for &session in &sessions[1..] {
        cluster.send_request(session, build_vote(2));
    }
    for &session in sessions.iter().rev() {
        cluster.send_request(session, build_announcement(2, adopted_lsn));
    }
    let progress = cluster.fetch_state(NODES[0], TIMELINE).progress;
    assert_eq!(
        (progress.term, progress.flush_lsn),
        (Term(2), Lsn(adopted_lsn))
    );
}

/// Completes the oldest held read of `range` with copies of `byte`.
fn complete_read(cluster: &mut Cluster, range: Range<u64>, byte: u8) {
    let reads = cluster.held_reads.get_mut(&NODES[0]).unwrap();
    let index = reads
        .iter()
        .position(|(_, plan)| plan.range == (Lsn(range.start)..Lsn(range.end)));
    let (task, _) = reads.remove(index.unwrap_or_else(|| panic!("{reads:?} lacks {range:?}")));
    let result = Ok(vec![byte; range.count()].into());
    cluster.nodes[0].handle_completion(cluster.now, Completion::Read { task, result });
    cluster.deliver_messages();
}

fn get_commit_lsn(cluster: &mut Cluster) -> Lsn {
    cluster.fetch_state(NODES[0], TIMELINE).progress.commit_lsn
}

fn open_peer_session(cluster: &mut Cluster) -> SessionId {
    let role = cluster.nodes[1].get_session_options().role;
    cluster.open_session(NODES[0], role)
}

/// Asks for the whole log, as a peer in the current term .
fn send_fetch(cluster: &mut Cluster) -> SessionId {
    let fetch = Fetch {
        history: cluster.fetch_state(NODES[0], TIMELINE).history,
        commit_lsn: Lsn(0),
        end_lsn: Lsn(0),
        max_bytes: 1 << 20,
    };
    let session = open_peer_session(cluster);
    cluster.send_request(session, RequestBody::Fetch(Box::new(fetch)));
    session
}

fn take_fetched(cluster: &mut Cluster, session: SessionId) -> Fetched {
    match cluster.take_replies(session).pop() {
        Some(ReplyBody::Fetched(fetched)) => *fetched,
        reply => panic!("expected the answer to a fetch, but received {reply:?}"),
    }
}

#[test]
fn adopted_bytes_commit_without_a_disk_read() {
    for end_lsn in [60, 100] {
        let (mut cluster, sessions) = start_cluster(0);
        append_bytes(&mut cluster, &sessions, 1, 0..60, 1);
        if end_lsn > 60 {
            append_bytes(&mut cluster, &sessions[..1], 1, 60..end_lsn, 1);
        }
        run_election(&mut cluster, &sessions, 60);
        append_bytes(&mut cluster, &sessions, 2, 60..60, 0);
        assert_eq!(get_commit_lsn(&mut cluster), Lsn(60));
    }
}

#[test]
fn fetch_returns_exactly_the_bytes_that_an_election_has_kept() {
    for adopted_lsn in [0, 60, 100] {
        let (mut cluster, sessions) = start_cluster(0);
        append_bytes(&mut cluster, &sessions[..1], 1, 0..100, 1);
        let session = send_fetch(&mut cluster);
        append_bytes(&mut cluster, &sessions[1..], 1, 0..adopted_lsn, 1);
        run_election(&mut cluster, &sessions, adopted_lsn);
        append_bytes(&mut cluster, &sessions, 2, adopted_lsn..200, 2);
        complete_read(&mut cluster, 0..100, 1);
        let fetched = take_fetched(&mut cluster, session);
        assert_eq!(fetched.state.history.get_term(), Term(2));
        assert_eq!(fetched.lsn, Lsn(0));
        assert_eq!(fetched.data, vec![1; adopted_lsn as usize]);
    }
}

#[test]
fn truncation_keeps_the_earlier_bytes_in_memory() {
    let (mut cluster, sessions) = start_cluster(CACHE_BYTES);
    append_bytes(&mut cluster, &sessions[..1], 1, 0..100, 1);
    append_bytes(&mut cluster, &sessions[1..], 1, 0..60, 1);
    run_election(&mut cluster, &sessions, 60);
    append_bytes(&mut cluster, &sessions, 2, 60..100, 2);
    let session = send_fetch(&mut cluster);
    let expected = [vec![1; 60], vec![2; 40]].concat();
    assert_eq!(take_fetched(&mut cluster, session).data, expected);
}

/// As after a restart, the first node has the bytes below LSN 60 only on its disk, and
/// has cached every later append.
fn start_with_uncached_prefix() -> Cluster {
    let (mut cluster, sessions) = start_cluster(0);
    append_bytes(&mut cluster, &sessions, 1, 0..60, 1);
    append_bytes(&mut cluster, &sessions[..1], 1, 60..70, 1);
    run_election(&mut cluster, &sessions, 60);
    cluster.nodes[0].context.settings.cache_bytes = CACHE_BYTES;
    append_bytes(&mut cluster, &sessions, 2, 60..100, 2);
    append_bytes(&mut cluster, &sessions, 2, 100..100, 0);
    cluster
}

#[test]
fn fetch_reads_no_append_since_a_restart_from_the_disk() {
    let mut cluster = start_with_uncached_prefix();
    send_fetch(&mut cluster);
    let ranges = cluster.held_reads[&NODES[0]]
        .iter()
        .map(|(_, plan)| plan.range.clone());
    assert_eq!(Vec::from_iter(ranges), [Lsn(0)..Lsn(60)]);
}

#[test]
fn commit_does_not_wait_for_a_disk_read_after_a_restart() {
    assert_eq!(get_commit_lsn(&mut start_with_uncached_prefix()), Lsn(100));
}
