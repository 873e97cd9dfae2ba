//! An operator's commands, and crashes at a chosen LSN.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use walbroker_core::Lsn;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::fixture::*;
use crate::support::wait_until;

/// The setting that [`Fixture::interrupt_failover`] needs.
pub(super) const PAUSED_PROMOTION: &str =
    "recovery_end_command = 'touch pause; while test -e pause; do sleep 0.1; done'";

pub(super) fn format_upstream_setting(upstream: &LocalPostgres) -> String {
    let port = upstream.port;
    format!("primary_conninfo = 'host=127.0.0.1 port={port} user=postgres'")
}

pub(super) async fn query_lsn(server: &LocalPostgres, expression: &str) -> Lsn {
    let sql = format!("SET synchronous_commit = local; SELECT {expression} - '0/0'");
    let output = server.run_query(&sql).await.unwrap();
    output.lines().last().unwrap().parse().unwrap()
}

pub(super) async fn list_slots(server: &LocalPostgres) -> String {
    let sql = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary ORDER BY 1";
    server.run_query(sql).await.unwrap()
}

pub(super) async fn drop_slot(server: &LocalPostgres, slot: &str) {
    let sql = format!("SELECT pg_drop_replication_slot('{slot}')");
    server.run_query(&sql).await.unwrap();
}

pub(super) async fn wait_for_rows(server: &mut LocalPostgres, row_count: u32) {
    let condition = format!("count(*) = {row_count} FROM transfers");
    server.wait_for_condition(&condition).await.unwrap();
}

/// Inserts rows without waiting for `ingest`.
pub(super) async fn insert_local_rows(server: &LocalPostgres, row_count: u32) {
    let sql = format!(
        "SET synchronous_commit = local; INSERT INTO transfers SELECT 1, generate_series(1, {row_count}), 0"
    );
    server.run_query(&sql).await.unwrap();
}

pub(super) async fn crash_and_restart(server: &mut LocalPostgres) {
    server.stop_server(Signal::QUIT).await.unwrap();
    server.start_server().await.unwrap();
}

/// Also removes the setting with which the module prevents that restart.
pub(super) async fn restart_without_module(server: &mut LocalPostgres) {
    let sql = "ALTER SYSTEM RESET wal_consistency_checking";
    server.run_query(sql).await.unwrap();
    restart_with_settings(server, "shared_preload_libraries = ''").await;
}

pub(super) async fn restart_with_settings(server: &mut LocalPostgres, settings: &str) {
    server.append_settings(settings).unwrap();
    crash_and_restart(server).await;
}

/// Appends `settings`, and waits until the server has reloaded them.
pub(super) async fn reload_settings(server: &mut LocalPostgres, settings: &str) {
    server.append_settings(settings).unwrap();
    let sql = "SELECT pg_conf_load_time() FROM pg_reload_conf()";
    let load_time = server.run_query(sql).await.unwrap();
    let condition = format!("pg_conf_load_time() > '{load_time}'");
    server.wait_for_condition(&condition).await.unwrap();
}

pub(super) fn read_server_log(server: &LocalPostgres) -> String {
    fs::read_to_string(server.data_directory.with_extension("log")).unwrap()
}

pub(super) async fn wait_for_log_message(server: &LocalPostgres, message: &str) {
    wait_until(message, async || read_server_log(server).contains(message)).await;
}

impl Fixture {
    pub(super) fn build_init_command(&self, server: &LocalPostgres, flags: &[&str]) -> Command {
        let nodes_flag = self.format_nodes_flag();
        let arguments = [&["init", "--timeout=90s", &nodes_flag], flags].concat();
        build_primary_command(&self.cluster, server, &arguments)
    }

    pub(super) async fn run_init(&self, server: &LocalPostgres, flags: &[&str]) -> String {
        let mut command = self.build_init_command(server, flags);
        read_output(&mut command).await.unwrap()
    }

    /// Promotes `standby`, and makes its timeline the fixture's without ingesting it.
    pub(super) async fn run_failover(&mut self, standby: &LocalPostgres) -> String {
        let mut command = self.build_failover_command(standby);
        let timeline = read_output(&mut command).await.unwrap();
        let spec = self.client.find_timeline(timeline.parse().unwrap()).await;
        self.spec = spec.unwrap();
        timeline
    }

    /// Kills a failover after it has promoted `standby`, and before it links the timeline.
    pub(super) async fn interrupt_failover(&self, standby: &mut LocalPostgres) {
        let log_path = self.cluster.get_directory().join("failover.log");
        let command = self.build_failover_command(standby);
        let mut failover = ChildProcess::spawn(command, &log_path).unwrap();
        let pause_path = standby.data_directory.join("pause");
        wait_until("the promotion has begun", async || pause_path.exists()).await;
        failover.kill_process().unwrap();
        fs::remove_file(pause_path).unwrap();
        let condition = "NOT pg_is_in_recovery()";
        standby.wait_for_condition(condition).await.unwrap();
    }

    pub(super) async fn fence_timeline(&self) {
        self.client.seal_timeline(self.spec.id).await.unwrap();
    }

    pub(super) fn restart_ingest(&mut self) {
        self.ingest = spawn_ingest(&self.cluster, &self.primary, &self.spec.id.to_string());
    }

    pub(super) async fn start_streaming_standby(&mut self, name: &str) -> LocalPostgres {
        let settings = format_upstream_setting(&self.primary);
        self.start_standby(name, &settings).await
    }

    /// Stops `ingest`, and returns the end of a new record of `byte_count` bytes.
    pub(super) async fn write_unconfirmed_record(&mut self, byte_count: u64) -> Lsn {
        self.ingest.kill_process().unwrap();
        let expression = format!("pg_logical_emit_message(true, '', repeat('x', {byte_count}))");
        query_lsn(&self.primary, &expression).await
    }

    fn get_segment_path(&self, index: u64) -> PathBuf {
        let directory = self.primary.data_directory.join("pg_wal");
        directory.join(format_file_name(index))
    }

    /// Stops the first primary, and ends both its WAL and the timeline at `end_lsn`, as a crash does
    /// when that much is flushed and confirmed. `ingest` must have stopped below that LSN.
    pub(super) async fn crash_primary_at(&mut self, end_lsn: Lsn) {
        self.primary.stop_server(Signal::QUIT).await.unwrap();
        let client = self.cluster.connect_client().await;
        let writer = client
            .open_writer_as(self.spec.id, WAL_WRITER)
            .await
            .unwrap();
        let mut lsn = writer.append("").await.unwrap();
        assert!(lsn <= end_lsn);
        let mut index = lsn.0 / SEGMENT_BYTES;
        while let Ok(mut segment) = fs::read(self.get_segment_path(index)) {
            let [start, end] = [lsn, end_lsn].map(|lsn| {
                lsn.0
                    .saturating_sub(index * SEGMENT_BYTES)
                    .min(SEGMENT_BYTES) as usize
            });
            lsn = writer.append(segment[start..end].to_vec()).await.unwrap();
            segment[end..].fill(0);
            fs::write(self.get_segment_path(index), segment).unwrap();
            index += 1;
        }
        client.close().await;
    }
}

/// Fails over to a server that stops before its timeline has a record.
pub(super) async fn fail_over_to_empty_timeline(fixture: &mut Fixture, mut standby: LocalPostgres) {
    fixture.destroy_primary().await;
    fixture.run_failover(&standby).await;
    standby.stop_server(Signal::QUIT).await.unwrap();
}
