//! Opening and appending with the generated client, whose user may repeat or change anything.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::stream;
use walbroker_core::{Lsn, Term};
use walbroker_proto::v1::AppendBatch;
use walbroker_proto::v1::create_timeline_request::Consumer;

use super::*;

/// Returns a cluster, a timeline of `WRITER`, and its connections to both gateways.
async fn start_with_timeline() -> (TestCluster, String, [Stub; 2]) {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let stubs = [1, 2].map(|gateway_id| connect_stub(&cluster, gateway_id, WRITER));
    (cluster, timeline, stubs)
}

#[tokio::test]
async fn repeated_and_overlapping_appends_through_either_gateway_write_each_byte_once() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let term = open_timeline(&mut stubs[0], &timeline).await;
    for (index, lsn, data) in [
        (0, 0, "abc"),
        (0, 0, "abc"),
        (1, 0, "abc"),
        (1, 1, "bcde"),
        // The first gateway still has an opening that ends at LSN 3.
        (0, 5, "fg"),
        // And the second one that ends at LSN 5.
        (1, 5, "fgh"),
        (0, 2, ""),
    ] {
        let response = stubs[index]
            .append(build_append(&timeline, term, lsn, data))
            .await;
        assert_eq!(
            response.unwrap().into_inner().end_lsn,
            lsn + data.len() as u64
        );
    }
    assert_eq!(read_log(&mut stubs[0], &timeline).await, b"abcdefgh");
}

#[tokio::test]
async fn other_bytes_and_gaps_are_refused_with_their_lsn() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let term = open_timeline(&mut stubs[0], &timeline).await;
    stubs[1]
        .append(build_append(&timeline, term, 0, "abcd"))
        .await
        .unwrap();
    // The first gateway's opening is outdated, and would accept these bytes at LSN 0.
    for stub in &mut stubs {
        let result = stub
            .append(build_append(&timeline, term, 0, "abXdef"))
            .await;
        assert_eq!(
            expect_reason(result, Reason::ContentMismatch).lsn,
            Some(Lsn(2))
        );
        for lsn in [5, u64::MAX] {
            let result = stub.append(build_append(&timeline, term, lsn, "e")).await;
            assert_eq!(expect_reason(result, Reason::AfterEnd).lsn, Some(Lsn(4)));
        }
    }
    assert_eq!(read_log(&mut stubs[0], &timeline).await, b"abcd");
}

#[tokio::test]
async fn of_two_contents_sent_through_two_gateways_only_the_logs_one_succeeds() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let term = open_timeline(&mut stubs[0], &timeline).await;
    let mut expected_log = Vec::new();
    for lsn in (0..160).step_by(4) {
        let results = join_all(
            stubs
                .iter_mut()
                .zip(["aaaa", "bbbb"])
                .map(async |(stub, data)| {
                    loop {
                        let result = stub.append(build_append(&timeline, term, lsn, data)).await;
                        match result.map_err(|status| Failure::from(status).reason) {
                            Ok(_) => return Some(data),
                            Err(Reason::ContentMismatch) => return None,
                            Err(reason) => assert_eq!(reason, Reason::Unavailable),
                        }
                    }
                }),
        );
        let contents = Vec::from_iter(results.await.into_iter().flatten());
        assert_eq!(contents.len(), 1, "LSN {lsn}");
        expected_log.extend(contents[0].bytes());
    }
    assert_eq!(read_log(&mut stubs[0], &timeline).await, expected_log);
}

#[tokio::test]
async fn deposed_writer_is_fenced_at_every_gateway_and_leaves_its_successor_open() {
    let (mut cluster, timeline, mut stubs) = start_with_timeline().await;
    let old_term = open_timeline(&mut stubs[0], &timeline).await;
    stubs[0]
        .append(build_append(&timeline, old_term, 0, "a"))
        .await
        .unwrap();
    let term = open_timeline(&mut stubs[1], &timeline).await;
    for round in 0..2 {
        for stub in &mut stubs {
            let result = stub.append(build_append(&timeline, old_term, 1, "X")).await;
            assert_eq!(expect_reason(result, Reason::Fenced).term, Some(Term(term)));
            let result = stub
                .open_timeline(build_opening(&timeline, Some(old_term)))
                .await;
            assert_eq!(expect_reason(result, Reason::Fenced).term, Some(Term(term)));
        }
        stubs[1]
            .append(build_append(&timeline, term, 1 + round, "b"))
            .await
            .unwrap();
        cluster
            .get_node_mut(NodeName::LogNode(NodeId(1)))
            .kill_process()
            .unwrap();
    }
    assert_eq!(read_log(&mut stubs[0], &timeline).await, b"abb");
}

#[tokio::test]
async fn direct_writer_and_gateway_writer_fence_each_other() {
    let (cluster, timeline, [mut stub, _]) = start_with_timeline().await;
    let term = open_timeline(&mut stub, &timeline).await;
    let client = cluster.connect_client().await;
    let writer = client.open_writer(timeline.parse().unwrap()).await.unwrap();
    expect_reason(
        stub.append(build_append(&timeline, term, 0, "X")).await,
        Reason::Fenced,
    );
    writer.append("a").await.unwrap();
    let term = open_timeline(&mut stub, &timeline).await;
    let error = writer.append("X").await.unwrap_err();
    assert!(
        matches!(error, walbroker_client::ClientError::Fenced { .. }),
        "{error}"
    );
    stub.append(build_append(&timeline, term, 1, "b"))
        .await
        .unwrap();
    assert_eq!(read_log(&mut stub, &timeline).await, b"ab");
}

#[tokio::test]
async fn one_of_two_candidates_with_the_same_previous_term_opens() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let mut previous_term = 0;
    for _ in 0..10 {
        let request = build_opening(&timeline, Some(previous_term));
        let openings = stubs
            .iter_mut()
            .map(|stub| stub.open_timeline(request.clone()));
        let mut results = join_all(openings).await;
        results.sort_by_key(Result::is_ok);
        previous_term = results.pop().unwrap().unwrap().into_inner().term;
        expect_reason(results.pop().unwrap(), Reason::Fenced);
    }
}

/// `fenced` names such a term if a failed opening has reached only one replica.
#[tokio::test]
async fn one_candidate_opens_after_a_previous_term_that_no_quorum_has_promised() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let mut term = open_timeline(&mut stubs[0], &timeline).await;
    for lead in [1, 2, 100] {
        let request = build_opening(&timeline, Some(term + lead));
        let opening = stubs[0].open_timeline(request.clone()).await;
        term = opening.unwrap().into_inner().term;
        assert!(Some(term) > request.previous_term);
        expect_reason(stubs[1].open_timeline(request).await, Reason::Fenced);
    }
    for previous_term in [1 << 32, u64::MAX] {
        let request = build_opening(&timeline, Some(previous_term));
        expect_reason(
            stubs[1].open_timeline(request).await,
            Reason::InvalidArgument,
        );
    }
    let append = build_append(&timeline, term, 0, "a");
    stubs[0].append(append).await.unwrap();
}

#[tokio::test]
async fn term_that_no_opening_has_returned_writes_nothing_and_fences_nobody() {
    let (_cluster, timeline, mut stubs) = start_with_timeline().await;
    let term = open_timeline(&mut stubs[0], &timeline).await;
    for wrong_term in [0, term + 1, term + 2, 1 << 62, u64::MAX] {
        let result = stubs[1]
            .append(build_append(&timeline, wrong_term, 0, "X"))
            .await;
        let failure = expect_reason(result, Reason::InvalidArgument);
        assert!(failure.message.contains("term"), "{failure}");
    }
    stubs[0]
        .append(build_append(&timeline, term, 0, "a"))
        .await
        .unwrap();
    assert_eq!(read_log(&mut stubs[1], &timeline).await, b"a");
}

#[tokio::test]
async fn sealed_deleted_foreign_and_postgres_timelines_refuse_writers() {
    let (cluster, timeline, mut stubs) = start_with_timeline().await;
    let term = open_timeline(&mut stubs[0], &timeline).await;
    let expect_refusal = async |stub: &mut Stub, timeline: &str, reason| {
        expect_reason(
            stub.append(build_append(timeline, term, 0, "X")).await,
            reason,
        );
        expect_reason(
            stub.open_timeline(build_opening(timeline, None)).await,
            reason,
        );
    };
    for gateway_id in [1, 2] {
        let mut stranger = connect_stub(&cluster, gateway_id, Identity::Writer(TenantId(8)));
        expect_refusal(&mut stranger, &timeline, Reason::UnknownTimeline).await;
    }
    let consumer = Identity::Consumer(NodeId(50), TenantId(TENANT));
    expect_refusal(
        &mut connect_stub(&cluster, 1, consumer),
        &timeline,
        Reason::PermissionDenied,
    )
    .await;

    let client = cluster.connect_client().await;
    assert_eq!(
        client
            .seal_timeline(timeline.parse().unwrap())
            .await
            .unwrap(),
        Lsn(0)
    );
    for stub in &mut stubs {
        expect_refusal(stub, &timeline, Reason::Sealed).await;
    }

    let timeline = create_timeline(&cluster).await;
    open_timeline(&mut stubs[0], &timeline).await;
    let timelines = [timeline.parse().unwrap()];
    client
        .get_catalog_client()
        .delete_timelines(&timelines)
        .await
        .unwrap();
    crate::support::wait_until("the gateway knows of the deletion", async || {
        stubs[0]
            .append(build_append(&timeline, term, 0, ""))
            .await
            .is_err()
    })
    .await;
    expect_refusal(&mut stubs[0], &timeline, Reason::UnknownTimeline).await;

    let request = CreateTimelineRequest {
        timeline: "7000000000000000000000010000abcd".to_owned(),
        start_lsn: 16 << 20,
        consumer: Some(Consumer::ExternalConsumer(50)),
        ..build_creation()
    };
    let mut administrator = connect_stub(&cluster, 1, Identity::Admin);
    let description = administrator
        .create_timeline(request)
        .await
        .unwrap()
        .into_inner();
    assert!(description.is_postgres);
    expect_refusal(
        &mut administrator,
        &description.timeline,
        Reason::PostgresTimeline,
    )
    .await;
}

#[tokio::test]
async fn session_answers_every_append_once_and_a_bad_one_affects_no_other() {
    let (cluster, timeline, [mut first_stub, mut stub]) = start_with_timeline().await;
    let mut writers = Vec::new();
    for timeline in [timeline, create_timeline(&cluster).await] {
        writers.push((open_timeline(&mut first_stub, &timeline).await, timeline));
    }
    let build_request = |id: u64| {
        let (term, timeline) = &writers[id as usize % 3 % 2];
        let timeline = if id % 3 == 2 { "not an id" } else { timeline };
        let append = build_append(timeline, *term, id / 3, vec![(id / 3) as u8]);
        AppendRequest { id, ..append }
    };
    let batches = [0..60_000, 60_000..120_000, 120_000..120_003].map(|ids| AppendBatch {
        appends: ids.map(build_request).collect(),
    });
    let response = stub.append_session(stream::iter(batches)).await;
    let (mut responses, mut reasons) = (response.unwrap().into_inner(), BTreeMap::new());
    while let Some(results) = responses.message().await.unwrap() {
        let commits = results
            .committed_ids
            .into_iter()
            .map(|id| (id, String::new()));
        let failures = results
            .failures
            .into_iter()
            .map(|failure| (failure.id, failure.reason));
        for (id, reason) in commits.chain(failures) {
            assert_eq!(reasons.insert(id, reason), None);
        }
    }
    let get_reason = |id| if id % 3 == 2 { "invalid_argument" } else { "" };
    assert!(
        reasons
            .iter()
            .map(|(&id, reason)| (id, &**reason))
            .eq((0..120_003).map(|id| (id, get_reason(id))))
    );
    for (_, timeline) in &writers {
        let expected_log = Vec::from_iter((0..40_001).map(|lsn| lsn as u8));
        assert!(read_log(&mut stub, timeline).await == expected_log);
    }
}
