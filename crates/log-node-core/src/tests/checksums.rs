use walbroker_core::links::LinkEvent;
use walbroker_core::protocol::{Fetched, ReplyBody, RequestBody, Response};
use walbroker_core::{Lsn, Term};

use super::fixture::*;

/// All three writers are correct. Term 3 adopts the bytes of term 1, and drops those of term 2.
#[test]
fn checksum_of_an_abandoned_term_raises_no_alarm() {
    let mut cluster = Cluster::start();
    let sessions = cluster.open_writer();
    cluster.send_request(sessions[0], build_append());
    let run_election = |cluster: &mut Cluster, index: usize, term, adopted_lsn| {
        cluster.isolate_nodes(&[NODES[1 - index]]);
        for session in [sessions[2], sessions[index]] {
            cluster.send_request(session, build_vote(term));
        }
        cluster.send_request(sessions[index], build_announcement(term, adopted_lsn));
        cluster.isolate_nodes(&NODES);
        cluster.run_millis(500);
        let progress = cluster.fetch_state(NODES[index], TIMELINE).progress;
        assert_eq!(
            (progress.term, progress.flush_lsn),
            (Term(term), Lsn(adopted_lsn))
        );
    };
    run_election(&mut cluster, 1, 2, 0);
    cluster.isolate_nodes(&NODES[2..]);
    let mut body = build_append();
    if let RequestBody::Append(append) = &mut body {
        (append.term, append.data) = (Term(2), vec![2; 50].into());
    }
    cluster.send_request(sessions[1], body);
    run_election(&mut cluster, 0, 3, 100);

    // The second node follows term 3, and answers a fetch before it has copied the adopted bytes.
    cluster.isolate_nodes(&NODES[2..]);
    let mut state = cluster.fetch_state(NODES[0], TIMELINE);
    state.progress.flush_lsn = Lsn(0);
    let (lsn, data) = (Lsn(100), Default::default());
    let responses = vec![Response::Reply {
        timeline: TIMELINE,
        body: ReplyBody::Fetched(Box::new(Fetched {
            state,
            lsn,
            data,
            checksum: None,
        })),
    }];
    cluster.send_link_event((NODES[0], NODES[1]), LinkEvent::Responses(responses));
    assert_eq!(cluster.fetch_state(NODES[0], TIMELINE).alarm, None);
}
