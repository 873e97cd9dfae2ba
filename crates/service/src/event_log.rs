//! An optional audit file of JSON lines.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The buffer is written out at this size even if the node has not asked for a flush.
const MAX_BUFFER_BYTES: usize = 256 << 10;

/// What may wait for the reader of a full pipe.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

/// One line of an event log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRecord<E> {
    /// Nanoseconds since the Unix epoch.
    pub wall_ns: u64,
    /// The value of [`get_monotonic_nanos`].
    pub monotonic_ns: u64,
    pub event: E,
}

/// Returns `CLOCK_MONOTONIC`, which all processes of one machine share.
pub fn get_monotonic_nanos() -> u64 {
    read_clock(ClockId::Monotonic)
}

fn read_clock(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// An audit file with one [`EventRecord`] per line. The default value discards all events.
///
/// The file is not synced, and a crash can leave one incomplete line. A write error is logged and
/// drops the buffered events, and so does a pipe that stays full: auditing must not stop a node.
#[derive(Clone, Debug, Default)]
pub struct EventLog(Option<Arc<Mutex<LineWriter>>>);

#[derive(Debug)]
struct LineWriter {
    file: File,
    buffer: Vec<u8>,
}

impl EventLog {
    /// Opens `path` for appending, and ends the line that a crash may have left incomplete.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options()
            .create(true)
            .read(true)
            .append(true)
            .custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32)
            .open(path)?;
        if let Some(last_offset) = file.metadata()?.len().checked_sub(1) {
            let mut last_byte = [0];
            file.read_exact_at(&mut last_byte, last_offset)?;
            if last_byte != *b"\n" {
                file.write_all(b"\n")?;
            }
        }
        let buffer = Vec::new();
        Ok(Self(Some(Arc::new(Mutex::new(LineWriter {
            file,
            buffer,
        })))))
    }

    /// Buffers `event` with the current time.
    pub fn record_event(&self, event: &impl Serialize) {
        let Some(writer) = &self.0 else { return };
        let record = EventRecord {
            wall_ns: read_clock(ClockId::Realtime),
            monotonic_ns: get_monotonic_nanos(),
            event,
        };
        let mut writer = writer.lock();
        serde_json::to_writer(&mut writer.buffer, &record).expect("events serialize to JSON");
        writer.buffer.push(b'\n');
        if writer.buffer.len() >= MAX_BUFFER_BYTES {
            writer.write_buffer();
        }
    }

    /// Writes the buffered events. It makes no system call if there are none, so call it on every
    /// turn of the event loop.
    pub fn flush_events(&self) {
        if let Some(writer) = &self.0 {
            writer.lock().write_buffer();
        }
    }
}

impl LineWriter {
    fn write_buffer(&mut self) {
        while !self.buffer.is_empty() {
            match self.file.write(&self.buffer) {
                Ok(byte_count) => drop(self.buffer.drain(..byte_count)),
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock
                        && self.buffer.len() < MAX_BACKLOG_BYTES =>
                {
                    return;
                }
                Err(error) => {
                    tracing::error!(%error, byte_count = self.buffer.len(), "cannot write event_log");
                    // The first line may be written in part.
                    let line_end = self.buffer.iter().position(|&byte| byte == b'\n');
                    let is_full = error.kind() == io::ErrorKind::WouldBlock;
                    return self
                        .buffer
                        .truncate(line_end.filter(|_| is_full).map_or(0, |index| index + 1));
                }
            }
        }
    }
}

impl Drop for LineWriter {
    fn drop(&mut self) {
        self.write_buffer();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_pipe_drops_whole_events_and_blocks_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pipe");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let event_log = EventLog::open(&path).unwrap();
        let (writer, (sender, receiver)) = (event_log.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            (0..100_000).for_each(|index| writer.record_event(&index));
            sender.send(())
        });
        (receiver.recv_timeout(std::time::Duration::from_secs(60))).expect("the writer is blocked");
        let mut lines = io::BufRead::lines(io::BufReader::new(File::open(&path).unwrap()));
        let read_event = || {
            event_log.flush_events();
            let line = lines.next().unwrap().unwrap();
            serde_json::from_str::<EventRecord<u32>>(&line)
                .unwrap()
                .event
        };
        let events = std::iter::repeat_with(read_event).take_while(|&index| index < 99_999);
        assert!((1..99_999).contains(&events.count()));
    }

    #[test]
    fn event_after_an_incomplete_line_is_readable() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "{\"wall_").unwrap();
        let event_log = EventLog::open(file.path()).unwrap();
        let start_ns = get_monotonic_nanos();
        event_log.record_event(&"trimmed");
        event_log.flush_events();
        let text = std::fs::read_to_string(&file).unwrap();
        let record: EventRecord<String> =
            serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
        assert_eq!(record.event, "trimmed");
        assert!(record.monotonic_ns >= start_ns);
    }
}
