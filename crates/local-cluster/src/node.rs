//! One node of a local cluster, across its restarts.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::{fmt, io};

use anyhow::{Context, ensure};
use rustix::process::Signal;
use walbroker_core::NodeId;
use walbroker_proto::Identity;
use walbroker_remote_store::StoreSettings;

use super::http::fetch_text;
use super::process::{ChildProcess, POLL_INTERVAL, ResourceUsage};

/// Inherited variables that would point a node at another cluster.
const REMOVED_VARIABLES: [&str; 4] = [
    "WALBROKER_CONFIG",
    "WALBROKER_ADVERTISE",
    "WALBROKER_STORE_ENDPOINT",
    "WALBROKER_TLS_DIRECTORY",
];

/// Identifies a node. Its text form, such as `log-node-3`, names the node's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeName {
    Broker(u32),
    LogNode(NodeId),
    PageServer(NodeId),
    Gateway(NodeId),
}

impl NodeName {
    /// Returns the node's id in the catalog. Brokers and gateways have none.
    pub fn get_node_id(self) -> Option<NodeId> {
        match self {
            Self::Broker(_) | Self::Gateway(_) => None,
            Self::LogNode(id) | Self::PageServer(id) => Some(id),
        }
    }

    /// Returns the subcommand that runs the node.
    pub fn get_subcommand(self) -> &'static str {
        match self {
            Self::Broker(_) => "broker",
            Self::LogNode(_) => "log-node",
            Self::PageServer(_) => "page-server",
            Self::Gateway(_) => "gateway",
        }
    }

    /// Returns the identity of the node's certificate.
    pub fn to_identity(self) -> Identity {
        match self {
            Self::Broker(_) => Identity::Broker,
            Self::LogNode(id) => Identity::LogNode(id),
            Self::PageServer(id) => Identity::PageServer(id),
            Self::Gateway(id) => Identity::Gateway(id),
        }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Broker(number)
        | Self::LogNode(NodeId(number))
        | Self::PageServer(NodeId(number))
        | Self::Gateway(NodeId(number))) = self;
        write!(formatter, "{}-{number}", self.get_subcommand())
    }
}

/// A node exited without being asked to, or failed while draining.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{name} exited unexpectedly ({status}); the end of its log:\n{log_tail}")]
pub struct UnplannedExit {
    pub name: NodeName,
    pub status: ExitStatus,
    pub log_tail: String,
}

/// A node's configuration and its current process. Changed fields take effect at the next start.
pub struct LocalNode {
    pub name: NodeName,
    pub rack: String,
    /// The gRPC listen address.
    pub address: SocketAddr,
    pub metrics_address: SocketAddr,
    /// Replaces `address` in the catalog, for example with a proxy's.
    pub advertised_address: Option<String>,
    pub broker_addresses: Vec<String>,
    /// The log nodes that a gateway asks first.
    pub log_node_addresses: Vec<String>,
    pub store: StoreSettings,
    pub data_directory: PathBuf,
    pub runtime_directory: PathBuf,
    pub tls_directory: Option<PathBuf>,
    pub event_log_path: Option<PathBuf>,
    /// Receives the standard output and error of every run.
    pub log_path: PathBuf,
    /// The program and arguments that precede the subcommand. Insert a wrapper at the front.
    pub launcher: Vec<OsString>,
    /// Further flags.
    pub arguments: Vec<OsString>,
    /// Further environment variables.
    pub environment: Vec<(OsString, OsString)>,
    pub(super) process: Option<ChildProcess>,
    pub(super) is_terminating: bool,
}

impl LocalNode {
    /// Returns the command that runs this node.
    pub fn build_command(&self) -> Command {
        let mut command = Command::new(&self.launcher[0]);
        command
            .args(&self.launcher[1..])
            .arg(self.name.get_subcommand());
        command.arg(format!("--listen={}", self.address));
        command.arg(format!("--metrics-listen={}", self.metrics_address));
        if let Some(directory) = &self.tls_directory {
            command.arg("--tls-directory").arg(directory);
        }
        if let Some(id) = self.name.get_node_id() {
            self.add_fleet_arguments(id, &mut command);
        }
        if let NodeName::Gateway(id) = self.name {
            command.args([
                format!("--id={id}"),
                format!("--nodes={}", self.log_node_addresses.join(",")),
                format!("--broker={}", self.broker_addresses.join(",")),
            ]);
        }
        if let NodeName::LogNode(_) = self.name {
            command.arg("--data-directory").arg(&self.data_directory);
            command
                .arg("--runtime-directory")
                .arg(&self.runtime_directory);
            // A local cluster may run in a disposable container.
            command.env("WALBROKER_ALLOW_VOLATILE_DATA", "true");
        }
        for variable in REMOVED_VARIABLES {
            command.env_remove(variable);
        }
        command
            .args(&self.arguments)
            .envs(self.environment.iter().cloned());
        command
    }

    fn add_fleet_arguments(&self, id: NodeId, command: &mut Command) {
        command.args([format!("--id={id}"), format!("--rack={}", self.rack)]);
        command.arg(format!("--broker={}", self.broker_addresses.join(",")));
        let store_timeout = self
            .store
            .store_timeout
            .map(|timeout| format!("{}ms", timeout.as_millis()));
        for (flag, value) in [
            ("--advertise", &self.advertised_address),
            ("--store", &self.store.store),
            ("--store-endpoint", &self.store.store_endpoint),
            ("--store-timeout", &store_timeout),
        ] {
            command.args(value.iter().map(|value| format!("{flag}={value}")));
        }
        if let Some(path) = &self.event_log_path {
            command.arg("--event-log").arg(path);
        }
        set_store_credentials(command, &self.store);
    }

    /// Starts the process, without waiting until it is ready.
    pub fn start_process(&mut self) -> anyhow::Result<()> {
        self.check_process()?;
        ensure!(self.process.is_none(), "{} is already running", self.name);
        let process = ChildProcess::spawn_walbroker(self.build_command(), &self.log_path)
            .with_context(|| format!("cannot start {}", self.name))?;
        (self.process, self.is_terminating) = (Some(process), false);
        Ok(())
    }

    /// Sends SIGKILL and blocks until the process has exited. Does nothing to a stopped node.
    pub fn kill_process(&mut self) -> anyhow::Result<()> {
        self.check_process()?;
        if let Some(mut process) = self.process.take() {
            process.kill_process()?;
        }
        Ok(())
    }

    /// Sends SIGTERM, also to a paused process, without waiting for its exit.
    pub fn terminate_process(&mut self) -> anyhow::Result<()> {
        self.start_shutdown(Signal::TERM)
    }

    /// Like [`Self::terminate_process`] with SIGINT, after which a page server waits for no peer.
    pub fn interrupt_process(&mut self) -> anyhow::Result<()> {
        self.start_shutdown(Signal::INT)
    }

    fn start_shutdown(&mut self, signal: Signal) -> anyhow::Result<()> {
        self.send_signal(signal)?;
        self.is_terminating = true;
        self.resume_process()
    }

    /// Sends SIGSTOP: the node goes silent and its connections stay open.
    pub fn pause_process(&mut self) -> anyhow::Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume_process(&mut self) -> anyhow::Result<()> {
        self.send_signal(Signal::CONT)
    }

    fn send_signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        self.check_process()?;
        if let Some(process) = &mut self.process {
            process.send_signal(signal)?;
        }
        Ok(())
    }

    /// Deletes the stopped node's data directory. Its runtime directory remains.
    pub fn wipe_disk(&mut self) -> anyhow::Result<()> {
        self.remove_directory(&self.data_directory)
    }

    fn remove_directory(&self, directory: &Path) -> anyhow::Result<()> {
        ensure!(self.process.is_none(), "{} is still running", self.name);
        match std::fs::remove_dir_all(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", directory.display())),
        }
    }

    /// Returns the process id, or `None` once the process is known to have exited.
    pub fn get_pid(&self) -> Option<u32> {
        self.process.as_ref().map(ChildProcess::get_pid)
    }

    /// Returns the resources that the current process has used, or `None` if there is none.
    pub fn read_usage(&self) -> Option<ResourceUsage> {
        self.process.as_ref()?.read_usage().ok()
    }

    /// Reaps the process if it has exited. Returns each unplanned exit once.
    pub fn check_process(&mut self) -> Result<(), UnplannedExit> {
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        let Some(status) = process
            .poll_exit()
            .expect("only this value reaps the child")
        else {
            return Ok(());
        };
        let log_tail = process
            .read_log_tail()
            .unwrap_or_else(|error| error.to_string());
        self.process = None;
        // A node that has only just been spawned has no handler for SIGTERM yet.
        let is_clean = status.success() || status.signal() == Some(Signal::TERM.as_raw());
        if self.is_terminating && is_clean {
            return Ok(());
        }
        Err(UnplannedExit {
            name: self.name,
            status,
            log_tail,
        })
    }

    /// Waits until the process has exited.
    pub async fn wait_for_exit(&mut self) -> Result<(), UnplannedExit> {
        while self.check_process().map(|()| self.process.is_some())? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns a future, without timeout, that completes when `/readyz` succeeds.
    pub fn wait_until_ready(&self) -> impl Future<Output = ()> + Send + use<> {
        let address = self.metrics_address;
        async move {
            while fetch_text(address, "/readyz").await.is_err() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the sum of the samples of the metric `name`, such as `walbroker_uploads_total`.
    pub async fn fetch_metric(&self, name: &str) -> anyhow::Result<f64> {
        let text = fetch_text(self.metrics_address, "/metrics").await?;
        text.lines()
            .filter(|line| line.split([' ', '{']).next() == Some(name))
            .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
            .reduce(|sum, value| sum + value)
            .with_context(|| format!("{} has no metric {name}", self.name))
    }
}

/// Passes the static credentials of `store`, if any, through the environment of `command`.
pub fn set_store_credentials(command: &mut Command, store: &StoreSettings) {
    if let Some(credentials) = &store.credentials {
        command.env("AWS_ACCESS_KEY_ID", &credentials.access_key_id);
        command.env("AWS_SECRET_ACCESS_KEY", &credentials.secret_access_key);
    }
}
