//! `cluster up`: resuming, supervision, and leaving no process behind.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, kill_process};
use walbroker_catalog::Batch;
use walbroker_core::{CatalogVersion, FormatLevel};
use walbroker_harness::faults::disk::snapshot_directory;
use walbroker_local_cluster::{ChildProcess, Signal, compute_shared_memory_sizes};
use walbroker_remote_store::encode_batch;
use walbroker_remote_store::keys::format_batch_key;

use crate::support::{
    TIMEOUT, acquire_cluster_permit, build_command, expect_failure, expect_success, wait_until,
};

/// Returns the supervisor and the process ids of its nodes, once the cluster is ready.
fn start_cluster(directory: &Path, flags: &[&str]) -> (ChildProcess, Vec<i32>) {
    let mut command = build_command(directory, &["cluster", "up", "--json"]);
    command.args(flags).stdout(Stdio::piped());
    let mut supervisor =
        ChildProcess::spawn_with_stdio(command, &directory.join("up.log")).unwrap();
    let line = BufReader::new(supervisor.get_child_mut().stdout.take().unwrap())
        .lines()
        .next();
    let line = line.unwrap_or_else(|| panic!("{}", supervisor.read_log_tail().unwrap()));
    let description: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
    let nodes = description["nodes"].as_array().unwrap();
    (
        supervisor,
        nodes
            .iter()
            .map(|node| node["pid"].as_i64().unwrap() as i32)
            .collect(),
    )
}

/// A zombie, which an orphan remains until it is reaped, has no executable.
fn is_running(pid: &i32) -> bool {
    std::fs::read_link(format!("/proc/{pid}/exe")).is_ok()
}

#[tokio::test]
async fn cluster_resumes_with_its_data_after_ctrl_c_and_after_a_kill() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let create_command = |arguments: &[&str]| build_command(directory.path(), arguments);
    let run_command = async |arguments: &[&str]| {
        String::from_utf8(expect_success(create_command(arguments), b"").await).unwrap()
    };

    let (mut supervisor, pids) = start_cluster(directory.path(), &["--log-nodes=4"]);
    assert!(pids.iter().all(is_running));
    expect_failure(create_command(&["cluster", "up"]), "already running").await;
    let output = run_command(&["timeline", "create"]).await;
    let timeline = output.trim();
    run_command(&["page", "write", timeline, "0", "first"]).await;
    supervisor.send_signal(Signal::INT).unwrap();
    let status = tokio::time::timeout(TIMEOUT, supervisor.wait_for_exit())
        .await
        .unwrap()
        .unwrap();
    assert!(status.success(), "{}", supervisor.read_log_tail().unwrap());
    assert!(!pids.iter().any(is_running));

    expect_failure(
        create_command(&["cluster", "up", "--log-nodes=3"]),
        "below the cluster's 4",
    )
    .await;
    expect_failure(
        create_command(&["cluster", "up", "--store=other"]),
        "--store differs",
    )
    .await;
    // An explicit store takes nothing from the local cluster's profile.
    expect_failure(create_command(&["status", "--store=other"]), "--broker").await;

    let (mut supervisor, pids) = start_cluster(directory.path(), &[]);
    assert_eq!(pids.len(), 7);
    run_command(&["page", "write", timeline, "0", "second", "--offset=5"]).await;
    supervisor.kill_process().unwrap();
    wait_until("every node has exited", async || {
        !pids.iter().any(is_running)
    })
    .await;

    let (mut supervisor, pids) = start_cluster(directory.path(), &["--log-nodes=5"]);
    assert_eq!(pids.len(), 8);
    let page_server = Pid::from_raw(pids[6]).unwrap();
    kill_process(page_server, Signal::KILL).unwrap();
    let page = run_command(&["page", "get", timeline, "0", "--raw", "--timeout=90s"]).await;
    assert_eq!(page.trim_end_matches('\0'), "firstsecond");
    supervisor.send_signal(Signal::TERM).unwrap();
    assert!(supervisor.wait_for_exit().await.unwrap().success());
}

#[tokio::test]
async fn cluster_resumes_in_a_renamed_directory_and_in_a_copy_of_it() {
    let _permit = acquire_cluster_permit().await;
    let parent = tempfile::tempdir().unwrap();
    let paths = ["first", "renamed", "copied"].map(|name| parent.path().join(name));
    std::fs::create_dir(&paths[0]).unwrap();
    let timeline = "ab".repeat(16);
    for (index, path) in paths.iter().enumerate() {
        match index {
            1 => std::fs::rename(&paths[0], path).unwrap(),
            2 => snapshot_directory(&paths[1], path).unwrap(),
            _ => {}
        }
        if index > 0 {
            let command = build_command(path, &["timeline", "list", "--offline"]);
            expect_failure(command, "was copied or moved from").await;
        }
        let (mut supervisor, _) = start_cluster(path, &["--page-servers=0"]);
        let run_command = async |arguments: &[&str], input: &[u8]| {
            let mut command = build_command(path, arguments);
            command.arg("--timeout=90s");
            expect_success(command, input).await
        };
        if index == 0 {
            run_command(
                &["timeline", "create", "--no-consumer", "--id", &timeline],
                b"",
            )
            .await;
        }
        run_command(&["timeline", "create", "--no-consumer"], b"").await;
        run_command(&["timeline", "append", &timeline], b"x").await;
        let content = run_command(&["timeline", "read", &timeline], b"").await;
        assert_eq!(content, b"x".repeat(index + 1));
        supervisor.send_signal(Signal::INT).unwrap();
        assert!(supervisor.wait_for_exit().await.unwrap().success());
    }
}

#[tokio::test]
async fn page_servers_share_one_default_cache_unless_its_size_is_set() {
    let _permit = acquire_cluster_permit().await;
    let shared_flag = format!("--cache-size={}B", compute_shared_memory_sizes(2)[0].1);
    for (flag, expected) in [
        ("--racks=3", shared_flag.as_str()),
        ("--page-server-flag=--cache-size=2MiB", "--cache-size=2MiB"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (mut supervisor, pids) = start_cluster(directory.path(), &["--page-servers=2", flag]);
        let read_arguments = |pid| std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
        let arguments = String::from_iter(pids.iter().map(read_arguments));
        let cache_flags = arguments
            .split('\0')
            .filter(|argument| argument.starts_with("--cache-size"));
        assert_eq!(Vec::from_iter(cache_flags), [expected; 2]);
        supervisor.send_signal(Signal::INT).unwrap();
        supervisor.wait_for_exit().await.unwrap();
    }
}

#[tokio::test]
async fn cluster_resumes_without_its_removed_nodes() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    for node_count in [8, 6] {
        let (mut supervisor, pids) =
            start_cluster(directory.path(), &["--log-nodes=4", "--page-servers=2"]);
        assert_eq!(pids.len(), node_count);
        expect_success(
            build_command(directory.path(), &["node", "remove", "1", "1001"]),
            b"",
        )
        .await;
        supervisor.send_signal(Signal::INT).unwrap();
        assert!(supervisor.wait_for_exit().await.unwrap().success());
    }
}

async fn stop_cluster(mut supervisor: ChildProcess) {
    supervisor.send_signal(Signal::INT).unwrap();
    assert!(supervisor.wait_for_exit().await.unwrap().success());
}

#[tokio::test]
async fn cluster_resumes_only_on_the_store_that_has_replaced_its_own() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let run_command = async |arguments: &[&str]| {
        String::from_utf8(expect_success(build_command(path, arguments), b"").await).unwrap()
    };
    let expect_refusal = async |flag, message| {
        expect_failure(build_command(path, &["cluster", "up", flag]), message).await
    };
    let (supervisor, _) = start_cluster(path, &["--store=old"]);
    let output = run_command(&["timeline", "create"]).await;
    run_command(&["page", "write", output.trim(), "0", "first"]).await;
    stop_cluster(supervisor).await;

    snapshot_directory(&path.join("old"), &path.join("new")).unwrap();
    expect_refusal("--store=new", "it is a copy").await;
    run_command(&["cluster", "init", "--store=other"]).await;
    expect_refusal("--store=other", "has not retired").await;
    run_command(&["store", "adopt", "--store=new", "--from=old"]).await;
    expect_refusal("--store=other", "it belongs to cluster").await;
    for flags in [&["--store=new"][..], &[]] {
        let (supervisor, _) = start_cluster(path, flags);
        let page =
            run_command(&["page", "get", output.trim(), "0", "--raw", "--timeout=90s"]).await;
        assert_eq!(page.trim_end_matches('\0'), "first");
        stop_cluster(supervisor).await;
    }
}

#[tokio::test]
async fn directory_has_no_key_that_the_previous_release_refuses_until_the_format_gate() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let batch = Batch {
        format_level: FormatLevel::POSITIONAL,
        cluster: 1.into(),
        version: CatalogVersion(1),
        id: Some(1.into()),
        ..Batch::default()
    };
    let batch_path = path.join("store").join(format_batch_key(batch.version));
    std::fs::create_dir_all(batch_path.parent().unwrap()).unwrap();
    std::fs::write(batch_path, encode_batch(&batch)).unwrap();
    for is_upgraded in [false, true] {
        let (supervisor, _) = start_cluster(path, &["--store=store"]);
        for name in ["cluster.toml", "client.toml"] {
            let text = std::fs::read_to_string(path.join("walbroker-data").join(name)).unwrap();
            assert_eq!(text.contains("\ngateway"), is_upgraded, "{text}");
        }
        expect_success(build_command(path, &["cluster", "upgrade"]), b"").await;
        stop_cluster(supervisor).await;
    }
}
