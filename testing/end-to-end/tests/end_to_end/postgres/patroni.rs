//! Patroni fails over with the configuration in `deploy/patroni`. It needs `patroni` and `etcd` on `PATH`.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, kill_process};
use walbroker_harness::postgres::{LocalPostgres, PASSWORD};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::fixture::start_primary;
use super::host::*;
use super::operations::list_slots;
use crate::support::{BINARY, wait_until};

const CONFIGURATION: &str = include_str!("../../../../../deploy/patroni/patroni.yml");

/// A Patroni process and the server that it runs.
struct Member {
    patroni: ChildProcess,
    server: LocalPostgres,
}

impl Member {
    fn start(host: &mut Host, server: LocalPostgres, etcd_address: &str) -> Self {
        let (name, directory) = (
            format!("member-{}", server.port),
            server.directory.display(),
        );
        let binary = server
            .build_command("")
            .get_program()
            .to_str()
            .unwrap()
            .to_owned();
        let mut text = CONFIGURATION.to_owned();
        for (example, value) in [
            ("name: db-1", format!("name: {name}")),
            ("5432", server.port.to_string()),
            (":8008", format!(":{}", host.allocate_port())),
            ("etcd.example.com:2379", etcd_address.to_owned()),
            ("db-1.example.com", "127.0.0.1".to_owned()),
            (
                "/var/lib/postgresql/data",
                server.data_directory.display().to_string(),
            ),
            ("/var/lib/postgresql/", format!("{directory}/{name}-")),
            ("/usr/lib/postgresql/bin", binary),
            ("PASSWORD", PASSWORD.to_owned()),
            (
                "--profile /etc/walbroker/admin.toml",
                format!(
                    "--nodes {}",
                    host.cluster.get_log_node_addresses().join(",")
                ),
            ),
            ("/etc/walbroker/password", format!("{directory}/password")),
            (
                " --pg-root-certificate /etc/walbroker/postgres-ca.pem",
                String::new(),
            ),
        ] {
            assert!(text.contains(example), "{example}");
            text = text.replace(example, &value);
        }
        server
            .write_file(&format!("{name}.yml"), text.as_bytes())
            .unwrap();
        Self {
            patroni: spawn_patroni(host, &server),
            server,
        }
    }

    /// Waits until `SELECT condition` returns true.
    async fn wait_for_condition(&mut self, condition: &str) {
        wait_until(condition, async || {
            assert_eq!(
                self.patroni.poll_exit().unwrap(),
                None,
                "{}",
                self.patroni.read_log_tail().unwrap()
            );
            self.server
                .run_query(&format!("SELECT {condition}"))
                .await
                .is_ok_and(|rows| rows == "t")
        })
        .await;
    }

    /// Sends SIGSTOP to the server's process that meets `condition`, once it exists.
    async fn stop_process(&mut self, condition: &str) -> Pid {
        let source = format!("FROM pg_stat_activity WHERE {condition}");
        self.wait_for_condition(&format!("count(*) = 1 {source}"))
            .await;
        let pid = self.server.run_query(&format!("SELECT pid {source}")).await;
        let pid = Pid::from_raw(pid.unwrap().parse().unwrap()).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        pid
    }

    /// Ends both processes as the loss of their machine does.
    fn kill_processes(&mut self) {
        _ = self.patroni.kill_process();
        let content = fs::read_to_string(self.server.data_directory.join("postmaster.pid"))
            .unwrap_or_default();
        if let Some(pid) = content
            .lines()
            .next()
            .and_then(|line| Pid::from_raw(line.parse().ok()?))
        {
            _ = kill_process(pid, Signal::QUIT);
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

fn spawn_patroni(host: &Host, server: &LocalPostgres) -> ChildProcess {
    let (name, directory) = (
        format!("member-{}", server.port),
        host.cluster.get_directory(),
    );
    // The command gets another `PATH`.
    let program = std::env::split_paths(&std::env::var_os("PATH").unwrap())
        .map(|directory| directory.join("patroni"))
        .find(|path| path.exists());
    let mut command = server.build_command(program.unwrap().to_str().unwrap());
    command
        .arg(format!("{name}.yml"))
        .env("PATH", format!("{}:/usr/bin:/bin", directory.display()));
    ChildProcess::spawn(command, &directory.join(format!("{name}.log"))).unwrap()
}

fn start_etcd(host: &mut Host) -> (ChildProcess, String) {
    let [address, peer_address] = [(); 2].map(|()| format!("127.0.0.1:{}", host.allocate_port()));
    let mut command = Command::new("etcd");
    command.current_dir(host.cluster.get_directory()).args([
        format!("--listen-client-urls=http://{address}"),
        format!("--advertise-client-urls=http://{address}"),
        format!("--listen-peer-urls=http://{peer_address}"),
        format!("--initial-advertise-peer-urls=http://{peer_address}"),
        format!("--initial-cluster=default=http://{peer_address}"),
    ]);
    (
        ChildProcess::spawn(command, &host.cluster.get_directory().join("etcd.log")).unwrap(),
        address,
    )
}

#[tokio::test]
#[ignore = "needs PostgreSQL and Patroni"]
async fn patroni_replaces_a_lost_primary_with_a_lagging_standby_and_switches_back() {
    let mut host = Host::start_with(|settings| settings.use_tls = false).await;
    fs::copy(BINARY, host.cluster.get_directory().join("walbroker")).unwrap();
    let (_etcd, etcd_address) = start_etcd(&mut host);
    // The crash recovery before `pg_rewind` needs `template1`, which the host's template lacks.
    let mut primary = start_primary(&mut host.cluster, "shop", true).await;
    host.run_init(&primary, "shop").await;
    create_table(&primary).await;
    let standby = host.create_backup(&primary, "standby").await;
    primary.stop_server(Signal::INT).await.unwrap();
    let mut first = Member::start(&mut host, primary, &etcd_address);
    first.wait_for_condition("NOT pg_is_in_recovery()").await;
    let mut second = Member::start(&mut host, standby, &etcd_address);
    second.wait_for_condition("pg_is_in_recovery()").await;

    // Only the log nodes get these rows.
    let startup_pid = second.stop_process("backend_type = 'startup'").await;
    insert_rows(&first.server, 20_000).await;
    second
        .wait_for_condition("count(*) = 0 FROM transfers")
        .await;
    // Only the primary gets these, and Patroni learns their LSN.
    let sender_pid = first.stop_process("application_name = 'walbroker'").await;
    let mut command = first.server.build_command("psql");
    command.arg("--command=INSERT INTO transfers SELECT FROM generate_series(1, 50000)");
    let log_path = host.cluster.get_directory().join("psql.log");
    let _client = ChildProcess::spawn(command, &log_path).unwrap();
    first
        .wait_for_condition(
            "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND now() - query_start > '5s'",
        )
        .await;
    let sql = "SELECT count(*) FROM pg_stat_replication WHERE application_name <> 'walbroker'";
    assert_eq!(first.server.run_query(sql).await.unwrap(), "0");
    first.kill_processes();
    _ = kill_process(sender_pid, Signal::KILL);
    kill_process(startup_pid, Signal::CONT).unwrap();
    second
        .wait_for_condition("NOT pg_is_in_recovery() AND count(*) = 20000 FROM transfers")
        .await;
    insert_rows(&second.server, 1).await;

    first.patroni = spawn_patroni(&host, &first.server);
    first
        .wait_for_condition("pg_is_in_recovery() AND count(*) = 20001 FROM transfers")
        .await;
    second.patroni.send_signal(Signal::TERM).unwrap();
    first.wait_for_condition("NOT pg_is_in_recovery()").await;
    insert_rows(&first.server, 1).await;
    first
        .wait_for_condition("count(*) = 20002 FROM transfers")
        .await;
    let entry = host.wait_for_state("shop", "streaming").await;
    assert_eq!(entry["server"]["port"], first.server.port);
    assert_eq!(
        list_slots(&first.server).await,
        format!("walbroker_{}", entry["timeline"].as_str().unwrap())
    );

    second.patroni.wait_for_exit().await.unwrap();
    second.patroni = spawn_patroni(&host, &second.server);
    second
        .wait_for_condition(
            "count(*) = 20002 AND NOT EXISTS (TABLE pg_replication_slots) FROM transfers",
        )
        .await;
}
