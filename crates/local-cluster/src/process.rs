//! A child process that cannot outlive its parent.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use procfs::WithCurrentSystemInfo;
use rustix::process::{
    Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal,
};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_BYTES: u64 = 4096;
const SUPERVISOR_VARIABLE: &str = "WALBROKER_SUPERVISOR_PID";

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* exits, so all children are
/// spawned by one thread that lives as long as the process.
static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel::<SpawnRequest>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in receiver {
            reply
                .send(command.spawn())
                .expect("the requester waits for the reply");
        }
    });
    sender
});

/// The resources that a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// A child process that is killed when this value is dropped or the parent dies.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Starts `command` with no input, and its standard output and error appended to `log_path`.
    pub fn spawn(mut command: Command, log_path: &Path) -> io::Result<Self> {
        command.stdin(Stdio::null()).stdout(open_log(log_path)?);
        Self::spawn_with_stdio(command, log_path)
    }

    /// Like [`Self::spawn`], but keeps the standard input and output configured in `command`.
    pub fn spawn_with_stdio(mut command: Command, log_path: &Path) -> io::Result<Self> {
        let parent = getpid();
        // SAFETY: the closure makes two system calls and neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || bind_to_parent(parent)) };
        Self::spawn_command(command, log_path)
    }

    /// Like [`Self::spawn`], for a program that calls [`bind_to_supervisor`] itself. This avoids a
    /// fork, which stalls every thread of a large parent, its S3 service included.
    pub fn spawn_walbroker(mut command: Command, log_path: &Path) -> io::Result<Self> {
        command.stdin(Stdio::null()).stdout(open_log(log_path)?);
        command.env(SUPERVISOR_VARIABLE, std::process::id().to_string());
        Self::spawn_command(command, log_path)
    }

    fn spawn_command(mut command: Command, log_path: &Path) -> io::Result<Self> {
        // In its own process group the child does not receive the terminal's Ctrl-C, so the parent
        // decides the order of shutdown.
        command.stderr(open_log(log_path)?).process_group(0);
        let (sender, receiver) = mpsc::channel();
        SPAWNER
            .send((command, sender))
            .expect("the spawner thread never exits");
        let child = receiver
            .recv()
            .expect("the spawner thread always replies")?;
        Ok(Self {
            child,
            log_path: log_path.to_owned(),
        })
    }

    /// Returns the process id.
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the underlying handle, for its pipes.
    pub fn get_child_mut(&mut self) -> &mut Child {
        &mut self.child
    }

    /// Sends `signal`, unless the process has exited: its id could belong to another process.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.poll_exit()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Sends SIGKILL and blocks until the process has exited.
    pub fn kill_process(&mut self) -> io::Result<ExitStatus> {
        self.child.kill()?;
        self.child.wait()
    }

    /// Returns the exit status if the process has exited.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }

    /// Waits until the process has exited.
    pub async fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        loop {
            if let Some(status) = self.poll_exit()? {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Reads the CPU time and memory use from `/proc`.
    pub fn read_usage(&self) -> anyhow::Result<ResourceUsage> {
        let process = procfs::process::Process::new(self.child.id().try_into()?)?;
        let statistics = process.stat()?;
        let tick_count = statistics.utime + statistics.stime;
        Ok(ResourceUsage {
            cpu_time: Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second()),
            rss_bytes: statistics.rss_bytes().get(),
            peak_rss_bytes: process.status()?.vmhwm.unwrap_or(0) << 10,
        })
    }

    /// Returns the last 4 KiB of the process's log.
    pub fn read_log_tail(&self) -> io::Result<String> {
        let file = File::open(&self.log_path)?;
        let file_length = file.metadata()?.len();
        let tail_length = file_length.min(LOG_TAIL_BYTES);
        let mut tail = vec![0; tail_length as usize];
        file.read_exact_at(&mut tail, file_length - tail_length)?;
        Ok(String::from_utf8_lossy(&tail).into_owned())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        if let Err(error) = self.kill_process() {
            tracing::error!(pid = self.child.id(), %error, "cannot kill a child process");
        }
    }
}

/// In a process started by [`ChildProcess::spawn_walbroker`], makes the parent's exit kill it.
pub fn bind_to_supervisor() -> io::Result<()> {
    let variable = std::env::var(SUPERVISOR_VARIABLE).ok();
    let parent =
        variable.and_then(|text| Pid::from_raw(text.parse::<u32>().ok()?.try_into().ok()?));
    parent.map_or(Ok(()), bind_to_parent)
}

/// Fails if `parent` has exited already.
fn bind_to_parent(parent: Pid) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() == Some(parent) {
        Ok(())
    } else {
        Err(io::ErrorKind::Interrupted.into())
    }
}

fn open_log(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_survives_its_spawning_thread_and_ends_on_drop() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let mut command = Command::new("cat");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let spawner =
            std::thread::spawn(move || ChildProcess::spawn_with_stdio(command, log.path()));
        let mut process = spawner.join().unwrap().unwrap();

        let child = process.get_child_mut();
        io::Write::write_all(child.stdin.as_mut().unwrap(), b"x").unwrap();
        io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        assert!(process.read_usage().unwrap().peak_rss_bytes > 0);

        let proc_path = PathBuf::from(format!("/proc/{}", process.get_pid()));
        drop(process);
        assert!(!proc_path.exists());
    }
}
