//! An offload beside the upload of its segment.

use walbroker_catalog::testing::{build_catalog, create_timelines};
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::partial_segments::ArchiveOutcome;
use walbroker_core::protocol::{Append, RequestBody};
use walbroker_core::{Lsn, MembershipVersion, SegmentIndex, Term};

use super::fixture::*;
use crate::{Action, Completion, Event, ReadPart, SessionId, WrittenSegment};

pub(super) fn commit_range(
    cluster: &mut Cluster,
    sessions: [SessionId; 3],
    range: std::ops::Range<u64>,
) {
    for (lsn, byte_count) in [(range.start, range.end - range.start), (range.end, 0)] {
        for session in sessions {
            let append = Append {
                membership_version: MembershipVersion(1),
                term: Term(1),
                lsn: Lsn(lsn),
                commit_lsn: Lsn(lsn),
                data: vec![0; byte_count as usize].into(),
            };
            cluster.send_request(session, RequestBody::Append(append));
        }
    }
}

#[test]
fn offload_frees_no_byte_that_a_running_upload_reads() {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: 1024.try_into().unwrap(),
        ..TimelineRequest::new(TIMELINE)
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    let index = catalog.get_timeline(TIMELINE).unwrap().first_uploader.0 as usize;
    let mut cluster = Cluster::start_with_catalog(catalog);
    let sessions = cluster.open_writer();
    commit_range(&mut cluster, sessions, 0..900);
    let archiver = &mut cluster.nodes[index].context.archiver;
    archiver.request_offload(TIMELINE);
    cluster.run_millis(500);
    commit_range(&mut cluster, sessions, 900..1024);
    cluster.run_millis(500);
    let [
        (
            _,
            Action::Archive {
                task,
                needs_confirmation: true,
                ..
            },
        ),
        (_, Action::Upload { plan, .. }),
    ] = &cluster.store_actions[..]
    else {
        panic!("unexpected actions {:?}", cluster.store_actions);
    };
    assert_eq!(plan.parts, [ReadPart::Disk(Lsn(0)..Lsn(1024))]);

    let outcome = Some(ArchiveOutcome::Stored {
        end_lsn: Lsn(900),
        is_created: true,
        needs_sweep: false,
    });
    let written = WrittenSegment {
        timeline: TIMELINE,
        segment: SegmentIndex(0),
        digest: Default::default(),
    };
    let task = *task;
    for (completion, expected) in [
        (Completion::Archive { task, outcome }, false),
        (Completion::SegmentWritten(written), true),
    ] {
        cluster.nodes[index].handle_completion(cluster.now, completion);
        cluster.run_millis(500);
        let mut events = cluster.events.iter();
        let is_freed = events.any(|(_, event)| matches!(event, Event::Offloaded { .. }));
        assert_eq!(is_freed, expected);
    }
}
