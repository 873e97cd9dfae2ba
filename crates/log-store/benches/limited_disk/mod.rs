//! A device that serves direct reads and all writes in their order of arrival, at a fixed rate.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use walbroker_log_store::{File, FileOrigin, FileSystem, OpenMode, OsFileSystem};

#[derive(Clone, Debug)]
pub(crate) struct LimitedDisk {
    bytes_per_second: u64,
    burst: Duration,
    /// When the requests so far have been served.
    idle_time: Arc<Mutex<Instant>>,
}

impl LimitedDisk {
    pub(crate) fn new(bytes_per_second: u64, burst: Duration) -> Self {
        Self {
            bytes_per_second,
            burst,
            idle_time: Arc::new(Mutex::new(Instant::now())),
        }
    }

    fn wait_for_transfer(&self, byte_count: usize) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let (now, mut idle_time) = (Instant::now(), self.idle_time.lock());
        *idle_time = (*idle_time).max(now - self.burst) + duration;
        let delay = idle_time.saturating_duration_since(now);
        drop(idle_time);
        std::thread::sleep(delay);
    }
}

impl FileSystem for LimitedDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let (disk, file) = (self.clone(), OsFileSystem.open_file(path, mode)?);
        Ok(Box::new(LimitedFile { disk, file, mode }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.create_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        OsFileSystem.lock_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.sync_directory(path)
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<(String, u64)>> {
        OsFileSystem.list_files(path)
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        OsFileSystem.read_file(path)
    }

    fn read_origin(&self, path: &Path) -> io::Result<FileOrigin> {
        OsFileSystem.read_origin(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        OsFileSystem.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        OsFileSystem.get_available_bytes(path)
    }
}

struct LimitedFile {
    disk: LimitedDisk,
    file: Box<dyn File>,
    mode: OpenMode,
}

impl File for LimitedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.mode == OpenMode::ReadDirect {
            self.disk.wait_for_transfer(buffer.len());
        }
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.disk.wait_for_transfer(data.len());
        self.file.write_all_at(data, offset)
    }

    fn allocate_space(&self, size: u64) -> io::Result<()> {
        self.file.allocate_space(size)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn evict_pages(&self) -> io::Result<()> {
        self.file.evict_pages()
    }

    fn prefetch_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.prefetch_range(offset, length)
    }
}
