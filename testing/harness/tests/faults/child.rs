//! A copy of this test program that executes one file, clock or socket operation per input line.

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use walbroker_core::storage::WriteOperation;
use walbroker_core::{Generation, NodeId};
use walbroker_log_store::{LogStore, LogStoreSettings, OsFileSystem, Recovery};
use walbroker_remote_store::{RemoteStore, StoreSettings};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test observes that something does not happen. A slow machine cannot fail it.
pub(crate) const SILENCE_DURATION: Duration = Duration::from_millis(300);
const CHILD_VARIABLE: &str = "FAULT_TEST_CHILD";

pub(crate) struct Child {
    process: std::process::Child,
    replies: mpsc::Receiver<String>,
}

impl Child {
    pub(crate) fn start(directory: &Path, environment: Vec<(OsString, OsString)>) -> Self {
        let mut process = Command::new(std::env::current_exe().unwrap())
            .args([
                "--exact",
                "child::execute_operations",
                "--ignored",
                "--nocapture",
            ])
            .current_dir(directory)
            .envs(environment)
            .env(CHILD_VARIABLE, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let (sender, replies) = mpsc::channel();
        let lines = BufReader::new(process.stderr.take().unwrap()).lines();
        std::thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Self { process, replies }
    }

    pub(crate) fn begin_operation(&mut self, operation: &str) {
        writeln!(self.process.stdin.as_mut().unwrap(), "{operation}").unwrap();
    }

    pub(crate) fn run_operations(&mut self, operations: &[&str]) {
        for operation in operations {
            self.begin_operation(operation);
            assert_eq!(self.read_reply(), "done", "{operation}");
        }
    }

    pub(crate) fn read_reply(&self) -> String {
        self.replies.recv_timeout(TIMEOUT).unwrap()
    }

    pub(crate) fn assert_silence(&self) {
        assert_eq!(
            self.replies.recv_timeout(SILENCE_DURATION),
            Err(RecvTimeoutError::Timeout)
        );
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

pub(crate) fn open_store(directory: &Path) -> (LogStore, Recovery) {
    LogStore::open(LogStoreSettings {
        data_directory: directory.join("data"),
        runtime_directory: directory.join("runtime"),
        cluster: 1.into(),
        node: NodeId(1),
        disk_budget_bytes: 32 << 20,
        records_log_end: false,
        file_system: Arc::new(OsFileSystem),
    })
    .unwrap()
}

#[test]
#[ignore = "the entry point of the child process"]
fn execute_operations() -> anyhow::Result<()> {
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        return Ok(());
    }
    let (mut store, mut connection, start_time) = (None, None, Instant::now());
    for line in std::io::stdin().lines() {
        let mut reply = String::from("done");
        let mut options = File::options();
        let options = options.write(true).create(true);
        match line?.split(' ').collect::<Vec<_>>()[..] {
            ["append", path, data] => options
                .append(true)
                .open(path)?
                .write_all(data.as_bytes())?,
            ["write", path, data] => options.open(path)?.write_all(data.as_bytes())?,
            ["write_at", path, offset, data] => options
                .open(path)?
                .write_all_at(data.as_bytes(), offset.parse()?)?,
            ["sync_data", path] => File::open(path)?.sync_data()?,
            ["sync_all", path] => File::open(path)?.sync_all()?,
            ["rename", source, destination] => std::fs::rename(source, destination)?,
            ["get_wall_time"] => reply = UNIX_EPOCH.elapsed()?.as_millis().to_string(),
            ["get_uptime"] => reply = start_time.elapsed().as_millis().to_string(),
            ["open_store"] => store
                .insert(open_store(".".as_ref()).0)
                .begin_generation(Generation(1), Vec::new())?,
            ["write_batch", data] => {
                let operation = WriteOperation::SetNodeMetadata {
                    metadata: data.to_owned().into(),
                };
                store.as_mut().unwrap().write_batch(vec![operation])?;
            }
            ["read_object", directory, key] => {
                let store = RemoteStore::open(&StoreSettings::from_directory(directory))?;
                let object = tokio::runtime::Runtime::new()?.block_on(store.read_object(key))?;
                reply = format!("{object:?}");
            }
            ["connect", address] => connection = Some(BufReader::new(TcpStream::connect(address)?)),
            ["send", data] => connection
                .as_mut()
                .unwrap()
                .get_mut()
                .write_all(data.as_bytes())?,
            ["receive"] => {
                reply = connection
                    .as_mut()
                    .unwrap()
                    .lines()
                    .next()
                    .and_then(Result::ok)
                    .unwrap_or("closed".into())
            }
            ref words => anyhow::bail!("unknown operation {words:?}"),
        }
        eprintln!("{reply}");
    }
    Ok(())
}
