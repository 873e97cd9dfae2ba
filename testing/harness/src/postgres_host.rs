//! Named PostgreSQL databases behind the gateways of a [`LocalCluster`].

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use walbroker_core::NodeId;
use walbroker_local_cluster::{LocalCluster, NodeName};
use walbroker_proto::{GATEWAY_DNS_NAME, Identity};

use crate::postgres::{LocalPostgres, PASSWORD, read_output};

/// What a server of a few megabytes needs, so that one machine runs hundreds.
const SMALL_SETTINGS: &str = "shared_buffers = '1MB'\nmax_connections = 10\nautovacuum = off\n\
    max_logical_replication_workers = 0\nmin_wal_size = '2MB'\nwal_retrieve_retry_interval = '200ms'";

/// The PostgreSQL settings of a cluster's gateways.
pub struct PostgresHost {
    /// Where each gateway accepts standbys, in order of id.
    pub replication_addresses: Vec<SocketAddr>,
    pub password_directory: PathBuf,
}

impl PostgresHost {
    /// Configures the gateways of `cluster`, which must not run yet.
    pub fn configure_gateways(cluster: &mut LocalCluster) -> anyhow::Result<Self> {
        let password_directory = cluster.get_settings().directory.join("passwords");
        fs::create_dir(&password_directory)?;
        let mut replication_addresses = Vec::new();
        for id in 1..=cluster.get_settings().gateway_count {
            let address = cluster.allocate_address()?;
            let arguments = &mut cluster
                .get_node_mut(NodeName::Gateway(NodeId(id)))
                .arguments;
            arguments.extend(["--pg-listen".into(), address.to_string().into()]);
            arguments.extend([
                "--pg-password-directory".into(),
                password_directory.clone().into(),
            ]);
            replication_addresses.push(address);
        }
        Ok(Self {
            replication_addresses,
            password_directory,
        })
    }

    /// Makes the stopped `server` small, and loads the module. It then has only the database `postgres`.
    pub fn prepare_template(server: &mut LocalPostgres) -> anyhow::Result<()> {
        server.load_module()?;
        server.append_settings(SMALL_SETTINGS)?;
        // `template1` and `template0`.
        for id in [1, 4] {
            fs::remove_dir_all(server.data_directory.join(format!("base/{id}")))?;
        }
        Ok(())
    }

    /// Returns `walbroker postgres ARGUMENTS` for `server`.
    pub fn build_server_command(
        cluster: &LocalCluster,
        server: &LocalPostgres,
        arguments: &[&str],
    ) -> Command {
        let mut command = Command::new(&cluster.get_settings().binary);
        command
            .arg("postgres")
            .args(arguments)
            .env("PGPASSWORD", PASSWORD);
        command.arg(format!("--pg-port={}", server.port));
        command.arg(format!(
            "--nodes={}",
            cluster.get_log_node_addresses().join(",")
        ));
        command.arg("--profile").arg(cluster.get_profile_path());
        if !server.has_module {
            command.arg("--pg-allow-missing-module");
        }
        command
    }

    /// Gives the gateways the password of `name`, runs `init --name`, and returns the timeline.
    pub async fn add_database(
        &self,
        cluster: &LocalCluster,
        server: &LocalPostgres,
        name: &str,
    ) -> anyhow::Result<String> {
        fs::write(self.password_directory.join(name), PASSWORD)?;
        let arguments = ["init", "--timeout=90s", "--name", name];
        read_output(&mut Self::build_server_command(cluster, server, &arguments)).await
    }

    /// Returns a connection string for the database `name` with every gateway. With TLS, it copies the
    /// certificate of `identity` for the user of `server`.
    pub fn format_conninfo(
        &self,
        cluster: &LocalCluster,
        server: &LocalPostgres,
        name: &str,
        identity: Identity,
    ) -> anyhow::Result<String> {
        let join_values = |format_value: fn(&SocketAddr) -> String| {
            Vec::from_iter(self.replication_addresses.iter().map(format_value)).join(",")
        };
        let mut conninfo = format!(
            "user={name}@walbroker host={} hostaddr={} port={} connect_timeout=2 tcp_user_timeout=2000",
            join_values(|_| GATEWAY_DNS_NAME.to_owned()),
            join_values(|address| address.ip().to_string()),
            join_values(|address| address.port().to_string()),
        );
        if let Some(directory) = cluster.create_transport_settings(identity)?.tls_directory {
            conninfo += " sslmode=verify-full";
            for (key, file) in [
                ("sslrootcert", "ca.pem"),
                ("sslcert", "cert.pem"),
                ("sslkey", "key.pem"),
            ] {
                let content = fs::read(directory.join(file))?;
                let path =
                    server.write_file(&format!("{}-{identity}-{file}", server.port), &content)?;
                conninfo += &format!(" {key}={}", path.display());
            }
        }
        Ok(conninfo)
    }

    /// Makes the stopped `server` a standby that streams the database `name` of tenant 0 from a gateway.
    pub fn configure_standby(
        &self,
        cluster: &LocalCluster,
        server: &LocalPostgres,
        name: &str,
    ) -> anyhow::Result<()> {
        let conninfo =
            self.format_conninfo(cluster, server, name, Identity::Reader(Default::default()))?;
        server.append_settings(&format!("primary_conninfo = '{conninfo}'"))?;
        let path = server.data_directory.join("standby.signal");
        server.write_file(&path.to_string_lossy(), b"").map(drop)
    }
}
