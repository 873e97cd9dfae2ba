//! The writers and the reader of `walbroker-client`.

mod consumer_moves;
mod subscriptions;
mod timeouts;

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use walbroker_catalog::{CatalogError, ConsumerSpec, TimelineRequest};
use walbroker_client::{
    BatchWriter, Client, ClientError, ClientSettings, MAX_APPEND_BYTES, ReplicaError, WriterOptions,
};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, NodeId, Term, TimelineId};
use walbroker_local_cluster::{LocalNode, NodeName};

use crate::support::{TIMEOUT, TestCluster, create_timelines, wait_until};

const SEGMENT_BYTES: u64 = 1 << 20;

async fn start_cluster() -> (TestCluster, Client, TimelineId) {
    let cluster = TestCluster::start(|_| {}).await;
    let client = cluster.connect_client().await;
    let timeline = create_timelines(&client, 1, SEGMENT_BYTES).await[0].id;
    (cluster, client, timeline)
}

/// Returns a client with sessions of its own, for operations that are expected to time out.
fn create_short_timeout_client(client: &Client) -> Client {
    Client::new(
        client.get_transport().clone(),
        client.get_catalog_client().clone(),
        Duration::from_secs(1),
    )
}

fn get_log_node(cluster: &mut TestCluster, id: u32) -> &mut LocalNode {
    cluster.get_node_mut(NodeName::LogNode(NodeId(id)))
}

fn generate_data(byte_count: usize) -> Bytes {
    let mut data = vec![0u8; byte_count];
    rand::fill(&mut data[..]);
    data.into()
}

#[tokio::test]
async fn pipelined_appends_are_readable_with_any_one_replica_frozen() {
    let (mut cluster, client, timeline) = start_cluster().await;
    let (writer, reader) = (
        client.open_writer(timeline).await.unwrap(),
        client.get_reader(),
    );
    let data = generate_data(30_000_001);
    for part in data.chunks(1_500_000) {
        writer.submit_data(data.slice_ref(part)).await.unwrap();
    }
    let end_lsn = writer
        .wait_for_commit(Lsn(data.len() as u64))
        .await
        .unwrap();
    for id in 1..=3 {
        get_log_node(&mut cluster, id).pause_process().unwrap();
        assert_eq!(reader.get_commit_lsn(timeline).await.unwrap(), end_lsn);
        assert!(reader.read_range(timeline, Lsn(7)..end_lsn).await.unwrap() == data[7..]);
        get_log_node(&mut cluster, id).resume_process().unwrap();
    }
}

#[tokio::test]
async fn commit_lsn_and_follower_see_each_acknowledged_append() {
    let (_cluster, client, timeline) = start_cluster().await;
    let (writer, reader) = (
        client.open_writer(timeline).await.unwrap(),
        client.get_reader(),
    );
    let mut chunks = reader.follow_timeline(timeline, Lsn(0));
    for index in 0..100 {
        let end_lsn = writer.append(index.to_string()).await.unwrap();
        assert_eq!(reader.get_commit_lsn(timeline).await.unwrap(), end_lsn);
        assert_eq!(chunks.try_next().await.unwrap().unwrap(), index.to_string());
    }
}

/// Returns a writer that has just reported the commit of one record, and the end of that record.
async fn commit_record(client: &Client, timeline: TimelineId) -> (BatchWriter, Lsn) {
    let mut writer = client.create_batch_writer(WriterOptions::default());
    writer.open_timeline(timeline).unwrap();
    assert!(matches!(
        writer.next_events().await[..],
        [(_, WriterEvent::Opened { .. })]
    ));
    let end_lsn = writer.append_data(timeline, "record".into()).unwrap();
    assert!(matches!(
        writer.next_events().await[..],
        [(_, WriterEvent::Committed { .. })]
    ));
    (writer, end_lsn)
}

#[tokio::test]
async fn commit_lsn_includes_a_commit_that_the_writer_never_announced() {
    let (_cluster, client, _) = start_cluster().await;
    // Without a page server, the announcement waits for a later poll.
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let catalog = client.get_catalog_client();
    let timeline = catalog.create_timelines(&[request]).await.unwrap()[0].id;
    let (writer, end_lsn) = commit_record(&client, timeline).await;
    drop(writer);
    assert_eq!(
        client.get_reader().get_commit_lsn(timeline).await.unwrap(),
        end_lsn
    );
}

#[tokio::test]
async fn batch_writer_commits_although_its_caller_cancels_every_wait() {
    let (_cluster, client, timeline) = start_cluster().await;
    let (mut writer, _) = commit_record(&client, timeline).await;
    writer.append_data(timeline, "record".into()).unwrap();
    // This thread never yields, so the runtime cannot report that a socket is readable.
    let is_committed = (0..6000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        futures::FutureExt::now_or_never(writer.wait_for_input());
        writer.get_buffered_bytes() == 0
    });
    assert!(is_committed);
}

#[tokio::test]
async fn commit_is_announced_although_the_writer_is_not_polled_again() {
    let (mut cluster, client, timeline) = start_cluster().await;
    let (_writer, end_lsn) = commit_record(&client, timeline).await;
    // A replica on its own can learn of the commit only from the writer. Its `commit_lsn` also needs
    // a peer's acknowledgement, which the pause may precede.
    let mut flushed_nodes = Vec::new();
    for id in 1..=3 {
        get_log_node(&mut cluster, id).pause_process().unwrap();
    }
    for id in 1..=3 {
        get_log_node(&mut cluster, id).resume_process().unwrap();
        let mut progress = None;
        wait_until("the replica knows its log to be committed", async || {
            let state = client.get_reader().get_replica_state(NodeId(id), timeline);
            let state = state.await.ok();
            progress = state.as_ref().map(|state| state.progress);
            state.is_some_and(|state| state.witnessed_lsn == state.progress.flush_lsn)
        })
        .await;
        flushed_nodes.extend(progress.filter(|progress| progress.flush_lsn == end_lsn));
        get_log_node(&mut cluster, id).pause_process().unwrap();
    }
    assert!(flushed_nodes.len() >= 2);
}

/// The fastest of several attempts is compared, so that a busy machine does not fail the test.
#[tokio::test]
async fn reading_and_closing_do_not_wait_for_a_frozen_node() {
    let (mut cluster, client, timeline) = start_cluster().await;
    for id in 1..=3 {
        let mut fastest = Duration::MAX;
        for _ in 0..10 {
            let (writer, end_lsn) = commit_record(&client, timeline).await;
            let client = create_short_timeout_client(&client);
            get_log_node(&mut cluster, id).pause_process().unwrap();
            let start_time = Instant::now();
            writer.close().await;
            let range = Lsn(end_lsn.0 - 6)..end_lsn;
            let data = client.get_reader().read_range(timeline, range).await;
            fastest = fastest.min(start_time.elapsed());
            get_log_node(&mut cluster, id).resume_process().unwrap();
            assert_eq!(data.unwrap(), "record");
        }
        assert!(fastest < Duration::from_millis(500), "{fastest:?}");
    }
}

#[tokio::test]
async fn outage_names_each_cause_and_the_append_commits_once_afterwards() {
    let (mut cluster, client, timeline) = start_cluster().await;
    let short_client = create_short_timeout_client(&client);
    let mut writer = None;
    wait_until("the timeline is open", async || {
        writer = short_client.open_writer(timeline).await.ok();
        writer.is_some()
    })
    .await;
    let writer = writer.unwrap();
    for id in [1, 2] {
        // The nodes return at other addresses, which the sessions must take from the catalog.
        let address = cluster.allocate_address().unwrap();
        get_log_node(&mut cluster, id).kill_process().unwrap();
        get_log_node(&mut cluster, id).address = address;
    }

    let Err(ClientError::CommitPending { end_lsn, cause }) = writer.append("record").await else {
        panic!("expected CommitPending")
    };
    let read_error = short_client
        .get_reader()
        .get_commit_lsn(timeline)
        .await
        .unwrap_err();
    for error in [*cause, read_error] {
        let ClientError::NoQuorum { causes, .. } = &error else {
            panic!("{error}")
        };
        assert!(
            [1, 2]
                .iter()
                .all(|&id| matches!(causes.0[&NodeId(id)], ReplicaError::Link(_))),
            "{error}"
        );
    }
    let uncommitted = short_client
        .get_reader()
        .read_range(timeline, Lsn(0)..end_lsn)
        .await;
    assert!(
        matches!(uncommitted, Err(ClientError::Unreadable { .. })),
        "{uncommitted:?}"
    );

    cluster.start_nodes().await.unwrap();
    wait_until("the append commits", async || {
        writer.wait_for_commit(end_lsn).await.is_ok()
    })
    .await;
    assert_eq!(
        client.get_reader().get_commit_lsn(timeline).await.unwrap(),
        Lsn(6)
    );
}

#[tokio::test]
async fn later_writer_fences_the_earlier_one() {
    let (cluster, client, timeline) = start_cluster().await;
    for rival in [client.clone(), cluster.connect_client().await] {
        let first = client.open_writer(timeline).await.unwrap();
        let end_lsn = first.append("first").await.unwrap();
        let second = rival.open_writer(timeline).await.unwrap();
        let result = first.append("stale").await;
        assert!(
            matches!(result, Err(ClientError::Fenced { .. })),
            "{result:?}"
        );
        drop(first);
        assert_eq!(second.append("second").await.unwrap(), end_lsn + 6);
    }
}

#[tokio::test]
async fn invalid_operations_have_typed_errors() {
    let (_cluster, client, timeline) = start_cluster().await;
    let result = client.open_writer(TimelineId::from(1)).await;
    assert!(
        matches!(
            result,
            Err(ClientError::Catalog(CatalogError::UnknownTimeline(_)))
        ),
        "{result:?}"
    );

    let writer = client.open_writer(timeline).await.unwrap();
    let result = writer.append(vec![0; MAX_APPEND_BYTES + 1]).await;
    assert!(
        matches!(result, Err(ClientError::AppendTooLarge(_))),
        "{result:?}"
    );

    client
        .get_catalog_client()
        .delete_timelines(&[timeline])
        .await
        .unwrap();
    for result in [
        writer.append("record").await,
        client.get_reader().get_commit_lsn(timeline).await,
    ] {
        assert!(
            matches!(
                result,
                Err(ClientError::Catalog(CatalogError::DeletedTimeline(_)))
            ),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn tenant_rate_limit_delays_only_its_tenant_and_is_named() {
    let mut cluster = TestCluster::start(|settings| {
        let limit = "--tenant-rate-limit=default=1GiB, 0=256KiB";
        settings.log_node_arguments.push(limit.into())
    })
    .await;
    let client = cluster.connect_client().await;
    let limited = create_timelines(&client, 1, SEGMENT_BYTES).await[0].id;
    let request = TimelineRequest {
        tenant: walbroker_core::TenantId(1),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let catalog = client.get_catalog_client();
    let other = catalog.create_timelines(&[request]).await.unwrap()[0].id;
    let mut writer = client.create_batch_writer(WriterOptions::default());
    writer.open_timeline(limited).unwrap();
    writer.open_timeline(other).unwrap();
    let (start_time, mut commit_lsns) = (Instant::now(), [Lsn(0); 2]);
    let (end_lsns, mut causes) = ([Lsn(1 << 20), Lsn(6 << 20)], String::new());
    while commit_lsns != end_lsns {
        let events = tokio::time::timeout(Duration::from_millis(10), writer.next_events()).await;
        for (timeline, event) in events.unwrap_or_default() {
            let index = usize::from(timeline == other);
            match event {
                WriterEvent::Opened { .. } => (0..end_lsns[index].0 >> 16)
                    .for_each(|_| _ = writer.append_data(timeline, generate_data(1 << 16))),
                WriterEvent::Committed { commit_lsn, .. } => commit_lsns[index] = commit_lsn,
                event => panic!("{event:?}"),
            }
        }
        causes += &writer.get_replica_errors(limited).to_string();
        let other_causes = writer.get_replica_errors(other).to_string();
        assert!(!other_causes.contains("limit"), "{other_causes}");
        assert!(start_time.elapsed() < TIMEOUT, "{commit_lsns:?}");
    }
    assert!(causes.contains("tenant 0 exceeds its tenant_rate_limit of 262144 bytes per second"));
    // One second of the rate is the burst.
    assert!(start_time.elapsed() > Duration::from_secs(2));
    cluster.check_processes().unwrap();
}

#[tokio::test]
async fn retention_limit_refuses_appends_with_its_cause() {
    let mut cluster = TestCluster::start(|settings| {
        settings
            .log_node_arguments
            .push("--timeline-retention=128MiB".into())
    })
    .await;
    let client = cluster.connect_client().await;
    let timeline = create_timelines(&client, 1, 16 * SEGMENT_BYTES).await[0].id;
    cluster
        .iter_nodes_mut()
        .last()
        .unwrap()
        .kill_process()
        .unwrap();
    let (writer, data) = (
        client.open_writer(timeline).await.unwrap(),
        generate_data(1 << 20),
    );
    let result: Result<Vec<_>, _> = futures::stream::iter(0..200)
        .then(|_| writer.submit_data(data.clone()))
        .try_collect()
        .await;
    assert!(
        matches!(
            result,
            Err(ClientError::Refused {
                refusal: Refusal::RetentionExceeded { .. },
                ..
            })
        ),
        "{result:?}"
    );
}

#[tokio::test]
async fn batch_writer_returns_no_event_of_an_earlier_opening() {
    let (_cluster, client, timeline) = start_cluster().await;
    let mut writer = client.create_batch_writer(WriterOptions::default());
    for (index, expected_lsn) in [0, 6, 12].map(Lsn).into_iter().enumerate() {
        if index == 1 {
            writer.close_timeline(timeline);
            assert_eq!(writer.take_events(), []);
        }
        writer.open_timeline(timeline).unwrap();
        let events = tokio::time::timeout(TIMEOUT, writer.next_events());
        let events = events.await.unwrap();
        assert!(
            matches!(events[..], [(_, WriterEvent::Opened { end_lsn, .. })] if end_lsn == expected_lsn),
            "{events:?}"
        );
        // This leaves the record's `Committed` event in the writer.
        writer.append_data(timeline, "record".into()).unwrap();
        while writer.get_buffered_bytes() > 0 {
            (tokio::time::timeout(TIMEOUT, writer.wait_for_input()).await).unwrap();
        }
    }
}

#[tokio::test]
async fn batch_writer_keeps_buffer_space_for_quiet_timelines() {
    // Eight timelines hold 8 MiB each, and twelve hold one append.
    check_quiet_timelines_commit(20, (64 + 12) << 20).await;
}

#[tokio::test]
async fn first_appends_of_busy_timelines_leave_buffer_space_for_quiet_timelines() {
    check_quiet_timelines_commit(50, (96 - 8) << 20).await;
}

async fn check_quiet_timelines_commit(busy_count: usize, expected_buffered_bytes: u64) {
    let (_cluster, client, _) = start_cluster().await;
    let specs = create_timelines(&client, 3000, 16 * SEGMENT_BYTES).await;
    let mut writer = client.create_batch_writer(WriterOptions::default());
    specs
        .iter()
        .try_for_each(|spec| writer.open_timeline(spec.id))
        .unwrap();
    let mut open_count = 0;
    while open_count < specs.len() {
        open_count += tokio::time::timeout(TIMEOUT, writer.next_events())
            .await
            .unwrap()
            .len();
    }

    let ((busy, quiet), data) = (specs.split_at(busy_count), generate_data(1 << 20));
    for spec in busy {
        let error = (0..9).find_map(|_| writer.append_data(spec.id, data.clone()).err());
        assert!(
            matches!(error, Some(ClientError::BufferFull(_))),
            "{error:?}"
        );
    }
    assert_eq!(writer.get_buffered_bytes(), expected_buffered_bytes);
    for spec in quiet {
        writer.append_data(spec.id, "record".into()).unwrap();
    }
    while writer.get_buffered_bytes() > 0 {
        tokio::time::timeout(TIMEOUT, writer.next_events())
            .await
            .unwrap();
    }
    writer.close().await;

    let answers: Vec<_> = client
        .get_reader()
        .get_replica_states(quiet.to_vec())
        .collect()
        .await;
    assert!(answers.iter().map(|answer| &answer.0).eq(quiet));
    for (_, states) in answers {
        let flushed = states
            .into_iter()
            .filter_map(|(_, state)| state.ok())
            .filter(|state| state.progress.flush_lsn == Lsn(6));
        assert!(flushed.count() >= 2);
    }
}

#[tokio::test]
async fn later_opening_replaces_a_pending_lookup() {
    let (cluster, administrator, timeline) = start_cluster().await;
    let sealed = create_timelines(&administrator, 1, SEGMENT_BYTES).await[0].id;
    let settings = ClientSettings::from_nodes(cluster.get_log_node_addresses());
    let client = Client::connect(&settings).await.unwrap();
    let mut writer = client.create_batch_writer(WriterOptions::default());
    writer.seal_timeline(timeline).unwrap();
    writer.seal_timeline(sealed).unwrap();
    client.find_timeline(timeline).await.unwrap();
    writer.open_timeline(timeline).unwrap();

    // Both lookups share a request, so it has ended once the second timeline is sealed.
    let mut events = Vec::new();
    while events.len() < 2 {
        events.extend(writer.next_events().await);
    }
    for (id, event) in events {
        let WriterEvent::Opened { term, .. } = event else {
            panic!("unexpected event {event:?}")
        };
        assert_eq!(term >= Term::FIRST_SEALED, id == sealed);
    }
}
