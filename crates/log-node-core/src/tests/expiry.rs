//! A replica that learns of an expiry before it learns of the uploads.

use std::ops::Range;

use walbroker_catalog::testing::{build_catalog, create_branch};
use walbroker_catalog::{Catalog, Change, Expiry, Fork};
use walbroker_core::protocol::Refusal;
use walbroker_core::storage::StoredTimeline;
use walbroker_core::{Lsn, SegmentIndex, Term, TermHistory};

use super::fixture::TIMELINE;
use super::tail_conversion::{build_empty_metadata, start_node};
use crate::replica::Replica;
use crate::*;

#[test]
fn expired_segments_count_as_uploaded() {
    let mut catalog = build_catalog(3, 3, 1, 1);
    let spec = catalog.get_timeline(TIMELINE).unwrap();
    let Range { start, end } = spec.segment_size.get_range(SegmentIndex(2));
    let mut metadata = build_empty_metadata();
    metadata.acceptor.history = TermHistory::default().start_term(Term(1), Lsn(0));
    metadata.acceptor.commit_lsn = end;
    let mut node = start_node(vec![StoredTimeline {
        timeline: TIMELINE,
        start_lsn: Lsn(0),
        end_lsn: end,
        metadata: encode_metadata(&metadata),
    }]);
    let expiry = Expiry {
        timeline: TIMELINE,
        lsn: start,
        consumer: spec.consumer,
        consumer_version: None,
        age_seconds: None,
    };
    catalog.apply_changes([Change::ExpireLog(expiry)]).unwrap();
    node.handle_catalog(Instant::ZERO, &catalog);
    node.update_replica(TIMELINE, Replica::admit_upload);
    assert_eq!(node.find_progress(TIMELINE).unwrap().uploaded_lsn, start);
}

#[test]
fn fork_is_no_expiry_under_a_catalog_that_predates_the_branch() {
    let (mut catalog, branch) = (build_catalog(3, 3, 1, 1), 2.into());
    let fork = Fork {
        timeline: branch,
        parent: TIMELINE,
        lsn: Lsn(100),
        unix_millis: 0,
    };
    create_branch(&mut catalog, fork).unwrap();
    let mut node = start_node(Vec::new());
    node.handle_catalog(Instant::ZERO, &catalog);
    node.context.holds.catalog = Catalog::default();
    let mut result = None;
    node.update_replica(branch, |replica, context| {
        replica.admit_upload(context);
        result = replica.check_unexpired(context, Lsn(0)).err();
    });
    assert!(
        matches!(result, Some(Refusal::Unavailable(_))),
        "{result:?}"
    );
    assert_eq!(node.find_progress(branch).unwrap().uploaded_lsn, Lsn(0));
}
