//! The Rust client of gateways, while gateways and log nodes fail under load.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use walbroker_client::{ClientError, TimelineWriter};
use walbroker_core::Lsn;

use super::*;
use crate::support::wait_until;

const TIMELINE_COUNT: usize = 8;
const FIRST_GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const SECOND_GATEWAY: NodeName = NodeName::Gateway(NodeId(2));

/// What the writers and followers of [`run_under_load`] have done.
#[derive(Default)]
struct Load {
    logs: [Vec<u8>; TIMELINE_COUNT],
    followed_lsns: [usize; TIMELINE_COUNT],
    is_stopped: bool,
}

/// Waits until each follower has bytes that were appended after the call.
async fn wait_for_progress(load: &RefCell<Load>) {
    let end_lsns = load.borrow().logs.each_ref().map(Vec::len);
    wait_until("every follower has new bytes", async || {
        load.borrow()
            .followed_lsns
            .iter()
            .zip(end_lsns)
            .all(|(&lsn, end_lsn)| lsn > end_lsn)
    })
    .await;
}

/// Keeps several appends of random bytes in flight. Any error fails the test.
async fn write_log(writer: TimelineWriter, index: usize, load: &RefCell<Load>) {
    while !load.borrow().is_stopped {
        let mut end_lsn = Lsn(0);
        for _ in 0..4 {
            let data =
                Vec::from_iter((0..rand::random_range(1..2000)).map(|_| rand::random::<u8>()));
            load.borrow_mut().logs[index].extend(&data);
            end_lsn = writer.submit_data(data).await.unwrap();
        }
        writer.wait_for_commit(end_lsn).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Runs `inject_faults` beside writers and followers, and compares every byte that they see.
async fn run_under_load(inject_faults: impl AsyncFnOnce(&mut TestCluster, &RefCell<Load>)) {
    let (mut cluster, load) = (start_cluster().await, RefCell::new(Load::default()));
    let (client, mut timelines, mut writers) =
        (create_client(&cluster, WRITER), Vec::new(), Vec::new());
    for index in 0..TIMELINE_COUNT {
        timelines.push(create_timeline(&cluster).await.parse().unwrap());
        writers.push(write_log(
            client.open_writer(timelines[index]).await.unwrap(),
            index,
            &load,
        ));
    }
    let followers = timelines
        .iter()
        .enumerate()
        .map(async |(index, &timeline)| {
            let mut chunks = client.follow_timeline(timeline, Some(Lsn(0)));
            loop {
                let (lsn, data) = chunks.next().await.unwrap().unwrap();
                let (mut load, lsn) = (load.borrow_mut(), lsn.0 as usize);
                assert_eq!(lsn, load.followed_lsns[index]);
                assert!(load.logs[index][lsn..].starts_with(&data));
                load.followed_lsns[index] += data.len();
            }
        });
    let faults = async {
        wait_for_progress(&load).await;
        inject_faults(&mut cluster, &load).await;
        wait_for_progress(&load).await;
        load.borrow_mut().is_stopped = true;
    };
    tokio::select! {
        _ = async { tokio::join!(join_all(writers), faults) } => {}
        _ = join_all(followers) => unreachable!("followers never end"),
    }
    for (timeline, expected_log) in timelines.into_iter().zip(load.take().logs) {
        let chunks = client
            .stream_range(timeline, None, None)
            .map_ok(|(_, data)| data.to_vec());
        assert!(chunks.try_concat().await.unwrap() == expected_log);
    }
}

#[tokio::test]
async fn clients_continue_through_killed_and_stopped_gateways() {
    run_under_load(async |cluster, load| {
        for name in [FIRST_GATEWAY, SECOND_GATEWAY, FIRST_GATEWAY] {
            cluster.get_node_mut(name).kill_process().unwrap();
            wait_for_progress(load).await;
            cluster.start_node(name).await.unwrap();
        }
        cluster.stop_node(SECOND_GATEWAY).await.unwrap();
        wait_for_progress(load).await;
        cluster.get_node_mut(FIRST_GATEWAY).kill_process().unwrap();
        cluster.start_node(SECOND_GATEWAY).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn clients_continue_while_gateways_pause_and_wake_with_their_appends() {
    run_under_load(async |cluster, load| {
        for name in [FIRST_GATEWAY, SECOND_GATEWAY, FIRST_GATEWAY] {
            cluster.get_node_mut(name).pause_process().unwrap();
            wait_for_progress(load).await;
            cluster.get_node_mut(name).resume_process().unwrap();
            wait_for_progress(load).await;
        }
    })
    .await;
}

#[tokio::test]
async fn clients_continue_through_a_killed_log_node_a_killed_gateway_and_an_outage() {
    run_under_load(async |cluster, load| {
        let [first, second] = [1, 2].map(|id| NodeName::LogNode(NodeId(id)));
        cluster.get_node_mut(first).kill_process().unwrap();
        wait_for_progress(load).await;
        cluster.get_node_mut(FIRST_GATEWAY).kill_process().unwrap();
        wait_for_progress(load).await;
        cluster.get_node_mut(second).kill_process().unwrap();
        cluster.start_nodes().await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn deposed_writer_that_reconnects_is_fenced_and_its_successor_is_not() {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let old_writer = create_client(&cluster, WRITER)
        .open_writer(timeline)
        .await
        .unwrap();
    old_writer.append("a").await.unwrap();
    cluster.get_node_mut(FIRST_GATEWAY).kill_process().unwrap();
    let writer = create_client(&cluster, WRITER)
        .open_writer(timeline)
        .await
        .unwrap();
    cluster.get_node_mut(SECOND_GATEWAY).kill_process().unwrap();
    cluster.start_node(FIRST_GATEWAY).await.unwrap();
    let error = old_writer.append("X").await.unwrap_err();
    assert!(
        matches!(error, ClientError::Fenced { term, .. } if term == writer.get_term()),
        "{error}"
    );
    assert_eq!(writer.append("b").await.unwrap(), Lsn(2));
}

#[tokio::test]
async fn requests_that_a_paused_gateway_executes_late_change_nothing() {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let [mut late_stub, mut stub] = [1, 2].map(|id| connect_stub(&cluster, id, WRITER));
    let old_term = open_timeline(&mut late_stub, &timeline).await;
    cluster.get_node_mut(FIRST_GATEWAY).pause_process().unwrap();
    let (mut opening_stub, opening) = (late_stub.clone(), build_opening(&timeline, Some(old_term)));
    let late_append = build_append(&timeline, old_term, 0, "XX");
    let late_append = tokio::spawn(async move { late_stub.append(late_append).await });
    let request = opening.clone();
    let late_opening = tokio::spawn(async move { opening_stub.open_timeline(request).await });

    let term = stub.open_timeline(opening).await.unwrap().into_inner().term;
    stub.append(build_append(&timeline, term, 0, "a"))
        .await
        .unwrap();
    cluster
        .get_node_mut(FIRST_GATEWAY)
        .resume_process()
        .unwrap();
    expect_reason(late_append.await.unwrap(), Reason::Fenced);
    expect_reason(late_opening.await.unwrap(), Reason::Fenced);
    stub.append(build_append(&timeline, term, 1, "b"))
        .await
        .unwrap();
    assert_eq!(read_log(&mut stub, &timeline).await, b"ab");
}

#[tokio::test]
async fn append_without_a_quorum_names_the_replicas_and_succeeds_when_repeated() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.page_server_count, settings.gateway_count) = (0, 1);
        settings.gateway_arguments.push("--timeout=3s".to_owned());
    })
    .await;
    let timeline = create_timeline(&cluster).await;
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let append = build_append(
        &timeline,
        open_timeline(&mut stub, &timeline).await,
        0,
        Bytes::from("abc"),
    );
    for id in [1, 2] {
        cluster
            .get_node_mut(NodeName::LogNode(NodeId(id)))
            .kill_process()
            .unwrap();
    }
    let failure = expect_reason(stub.append(append.clone()).await, Reason::Unavailable);
    assert!(failure.message.contains("log node 2: "), "{failure}");
    cluster.start_nodes().await.unwrap();
    wait_until("the append succeeds", async || {
        stub.append(append.clone()).await.is_ok()
    })
    .await;
    assert_eq!(read_log(&mut stub, &timeline).await, b"abc");
}

/// The gateway's own timeout exceeds the test's.
#[tokio::test]
async fn gateway_that_reaches_no_log_node_is_not_ready_and_ends_its_calls() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.page_server_count, settings.gateway_count) = (0, 1);
        settings.gateway_arguments.push("--timeout=1h".to_owned());
    })
    .await;
    let timeline = create_timeline(&cluster).await;
    let mut stub = connect_stub(&cluster, 1, WRITER);
    let append = build_append(&timeline, open_timeline(&mut stub, &timeline).await, 0, "a");
    let request = walbroker_proto::v1::SubscribeRequest {
        timeline: timeline.clone(),
        start_lsn: Some(1),
        repair_epoch: None,
    };
    let mut responses = stub.subscribe(request).await.unwrap().into_inner();
    responses.message().await.unwrap();
    let names = [1, 2, 3].map(|id| NodeName::LogNode(NodeId(id)));
    for name in names {
        cluster.get_node_mut(name).pause_process().unwrap();
    }
    let calls = async { tokio::join!(stub.append(append.clone()), responses.message()) };
    let (append_result, response) = tokio::time::timeout(TIMEOUT, calls).await.unwrap();
    let failure = expect_reason(append_result, Reason::Unavailable);
    assert!(failure.message.contains("reaches no log node"), "{failure}");
    expect_reason(response, Reason::Unavailable);
    let readiness = cluster.get_node(FIRST_GATEWAY).wait_until_ready();
    assert!(
        tokio::time::timeout(Duration::from_millis(500), readiness)
            .await
            .is_err()
    );

    for name in names {
        cluster.get_node_mut(name).resume_process().unwrap();
    }
    cluster.wait_until_ready(FIRST_GATEWAY).await.unwrap();
    wait_until("the append succeeds", async || {
        stub.append(append.clone()).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn client_without_tls_and_a_read_beyond_the_end_get_their_cause() {
    use crate::support::{build_command, expect_failure};

    let cluster = start_cluster().await;
    let (timeline, address) = (
        create_timeline(&cluster).await,
        &cluster.get_gateway_addresses()[0],
    );
    cluster
        .run_command(&["timeline", "append", &timeline, "abc"])
        .await;
    let read = ["timeline", "read", &timeline, "--timeout=3s"];
    let mut command = build_command(cluster.get_directory(), &read);
    command.args(["--gateway", address]);
    expect_failure(command, "set --tls-directory").await;
    let mut command = cluster.build_command(&read);
    command.arg("--end-lsn=99");
    expect_failure(
        command,
        "end_lsn 99 is above the end of the committed log, which is still 3",
    )
    .await;
}
