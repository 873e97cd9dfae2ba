//! A server process that the benchmark starts on loopback.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::NamedTempFile;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};
use walbroker_local_cluster::{ChildProcess, PortAllocator};

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Short against the delay limit, so that throttling resembles a slower core.
const THROTTLE_PERIOD: Duration = Duration::from_millis(10);

type CommandFactory = Box<dyn Fn(SocketAddr) -> Command + Send + Sync>;

pub(super) struct Server {
    pub(super) address: SocketAddr,
    pub(super) process: Arc<Mutex<ChildProcess>>,
    create_command: CommandFactory,
    log: NamedTempFile,
    _ports: PortAllocator,
}

impl Server {
    /// Starts the command that listens on the given address, and waits until it does.
    pub(super) async fn start(
        create_command: impl Fn(SocketAddr) -> Command + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let mut ports = PortAllocator::new(rand::random());
        let (address, log) = (ports.allocate_address()?, NamedTempFile::new()?);
        let server = Self {
            address,
            process: Arc::new(Mutex::new(spawn_process(create_command(address), &log)?)),
            create_command: Box::new(create_command),
            log,
            _ports: ports,
        };
        server.wait_until_listening().await?;
        Ok(server)
    }

    async fn wait_until_listening(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect(self.address).await.is_err() {
            let has_exited = self.process.lock().poll_exit()?.is_some();
            if has_exited || Instant::now() > deadline {
                let log_tail = self.process.lock().read_log_tail()?;
                anyhow::bail!("the server did not start: {log_tail}");
            }
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Kills the process, and starts another on the same address after `downtime`.
    pub(super) async fn restart_process(&self, downtime: Duration) -> anyhow::Result<()> {
        self.send_signal(Signal::KILL)?;
        sleep(downtime).await;
        *self.process.lock() = spawn_process((self.create_command)(self.address), &self.log)?;
        self.wait_until_listening().await
    }

    pub(super) fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        Ok(self.process.lock().send_signal(signal)?)
    }

    /// From now on, keeps the process stopped except for `cpu_percent` of the time.
    pub(super) fn throttle_process(&self, cpu_percent: u32) {
        let running_time = THROTTLE_PERIOD * cpu_percent / 100;
        let process = Arc::downgrade(&self.process);
        let send_signal = move |signal| process.upgrade()?.lock().send_signal(signal).ok();
        std::thread::spawn(move || -> Option<()> {
            loop {
                send_signal(Signal::STOP)?;
                std::thread::sleep(THROTTLE_PERIOD - running_time);
                send_signal(Signal::CONT)?;
                std::thread::sleep(running_time);
            }
        });
    }
}

fn spawn_process(command: Command, log: &NamedTempFile) -> anyhow::Result<ChildProcess> {
    let program = command.get_program().to_owned();
    ChildProcess::spawn(command, log.path())
        .with_context(|| format!("cannot start {}", program.display()))
}
