//! A file system of one directory that loses unsynced changes and fails on request.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::{File, FileFingerprint, FileOrigin, FileSystem, OpenMode};

const SECTOR_SIZE: usize = 512;

#[derive(Debug)]
struct Content {
    inode_number: u64,
    current: Vec<u8>,
    synced: Vec<u8>,
    /// Whether the last write went through the page cache.
    is_cached: bool,
}

impl Default for Content {
    fn default() -> Self {
        Self {
            inode_number: rand::random(),
            current: Vec::new(),
            synced: Vec::new(),
            is_cached: false,
        }
    }
}

type Inode = Arc<Mutex<Content>>;
/// The entries that one call sets or removes atomically.
type DirectoryChange = Vec<(String, Option<Inode>)>;
/// The content of each file.
pub(super) type Snapshot = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Fault {
    #[default]
    None,
    /// The call with this index and all later calls fail, as if the process had been killed.
    Crash(u64),
    /// Only the call with this index fails.
    Error(u64),
    /// Only the sync with this index fails.
    SyncError(u64),
}

#[derive(Debug, Default)]
pub(super) struct Disk {
    entries: BTreeMap<String, Inode>,
    synced_entries: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    pub(super) fault: Fault,
    pub(super) has_birth_times: bool,
    pub(super) call_count: u64,
    pub(super) sync_count: u64,
    pub(super) read_bytes: u64,
    /// The part of `read_bytes` that the page cache would not have served.
    pub(super) device_read_bytes: u64,
    pub(super) prefetched_bytes: u64,
    pub(super) capacity: Option<u64>,
    pub(super) peak_used_bytes: u64,
    /// Each open file has a clone.
    handle_token: Arc<()>,
    pub(super) peak_handle_count: usize,
    /// A read of this byte offset of this file fails with EIO.
    unreadable_sector: Option<(Inode, usize)>,
}

fn apply_change(entries: &mut BTreeMap<String, Inode>, change: DirectoryChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name, inode),
            None => entries.remove(&name),
        };
    }
}

fn get_name(path: &Path) -> String {
    path.file_name().unwrap().to_str().unwrap().into()
}

impl Disk {
    pub(super) fn get_used_bytes(&self) -> u64 {
        self.entries
            .values()
            .map(|inode| inode.lock().current.len() as u64)
            .sum()
    }

    pub(super) fn set_unreadable_sector(&mut self, name: &str, offset: usize) {
        self.unreadable_sector = Some((self.entries[name].clone(), offset));
    }

    pub(super) fn take_snapshot(&self) -> Snapshot {
        self.entries
            .iter()
            .map(|(name, inode)| (name.clone(), inode.lock().current.clone()))
            .collect()
    }

    /// Open files see the restored content.
    pub(super) fn restore_snapshot(&mut self, snapshot: &Snapshot) {
        self.entries.retain(|name, _| snapshot.contains_key(name));
        for (name, data) in snapshot {
            let mut content = self.entries.entry(name.clone()).or_default().lock();
            (content.current, content.synced) = (data.clone(), data.clone());
        }
        self.sync_entries();
    }

    /// Keeps a random subset of the unsynced directory changes, file sizes and sectors.
    pub(super) fn lose_power(&mut self, random: &mut StdRng) {
        let probability = [0.0, 0.5, 0.95][random.random_range(0..3)];
        self.entries = self.synced_entries.clone();
        for change in self.unsynced_changes.drain(..) {
            if random.random_bool(probability) {
                apply_change(&mut self.entries, change);
            }
        }
        for inode in self.entries.values() {
            let Content {
                current, synced, ..
            } = &mut *inode.lock();
            if random.random_bool(probability) {
                synced.resize(current.len(), 0);
            }
            for (old, new) in synced
                .chunks_mut(SECTOR_SIZE)
                .zip(current.chunks(SECTOR_SIZE))
            {
                if old.len() == new.len() && random.random_bool(probability) {
                    old.copy_from_slice(new);
                }
            }
            current.clone_from(synced);
        }
        self.sync_entries();
    }

    fn sync_entries(&mut self) {
        self.synced_entries = self.entries.clone();
        self.unsynced_changes.clear();
    }

    fn change_entries(&mut self, change: DirectoryChange) {
        apply_change(&mut self.entries, change.clone());
        self.unsynced_changes.push(change);
    }

    fn find_inode(&self, path: &Path) -> io::Result<Inode> {
        Ok(self
            .entries
            .get(&get_name(path))
            .ok_or(io::ErrorKind::NotFound)?
            .clone())
    }

    fn extend_file(&mut self, inode: &Inode, size: usize) -> io::Result<()> {
        let growth = size.saturating_sub(inode.lock().current.len()) as u64;
        if growth > 0 {
            let used_bytes = self.get_used_bytes() + growth;
            if self.capacity.is_some_and(|capacity| used_bytes > capacity) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.peak_used_bytes = self.peak_used_bytes.max(used_bytes);
            inode.lock().current.resize(size, 0);
        }
        Ok(())
    }
}

type Hook = Box<dyn FnMut() + Send>;

#[derive(Clone, Default)]
pub(super) struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
    hook: Arc<Mutex<Option<Hook>>>,
    /// Reads of blocks wait while it is locked exclusively.
    pub(super) read_gate: Arc<parking_lot::RwLock<()>>,
    /// Each sync of a file sends a channel to it, and waits until the receiver drops that.
    pub(super) sync_requests: Arc<Mutex<Option<Sender<Sender<()>>>>>,
}

impl std::fmt::Debug for MemoryFileSystem {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MemoryFileSystem")
    }
}

impl MemoryFileSystem {
    /// Runs `hook` before each sync, prefetch and read, unless it is already running.
    pub(super) fn set_hook(&self, hook: Option<Hook>) {
        *self.hook.lock() = hook;
    }

    pub(super) fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock()
    }

    fn begin_call(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk.lock();
        disk.call_count += 1;
        match disk.fault {
            Fault::Crash(index) if disk.call_count > index => Err(io::Error::other("crash")),
            Fault::Error(index) if disk.call_count == index + 1 => Err(io::Error::other("error")),
            _ => Ok(disk),
        }
    }

    fn run_hook(&self) {
        if let Some(Some(hook)) = self.hook.try_lock().as_deref_mut() {
            hook();
        }
    }

    fn begin_sync(&self) -> io::Result<MutexGuard<'_, Disk>> {
        self.run_hook();
        let mut disk = self.begin_call()?;
        disk.sync_count += 1;
        match disk.fault {
            // Of all errors, this one is the most likely to be mistaken for a retryable one.
            Fault::SyncError(index) if disk.sync_count == index + 1 => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(disk),
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_directory(&self, _: &Path) -> io::Result<()> {
        self.begin_call().map(drop)
    }

    fn lock_directory(&self, _: &Path) -> io::Result<Box<dyn Send + Sync>> {
        drop(self.begin_call()?);
        Ok(Box::new(()))
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        self.begin_sync().map(|mut disk| disk.sync_entries())
    }

    fn list_files(&self, _: &Path) -> io::Result<Vec<(String, u64)>> {
        let disk = self.begin_call()?;
        Ok(disk
            .entries
            .iter()
            .map(|(name, inode)| (name.clone(), inode.lock().current.len() as u64))
            .collect())
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let mut disk = self.begin_call()?;
        if !matches!(mode, OpenMode::ReadBuffered | OpenMode::ReadDirect)
            && disk.find_inode(path).is_err()
        {
            disk.change_entries(vec![(get_name(path), Some(Inode::default()))]);
        }
        let inode = disk.find_inode(path)?;
        if matches!(mode, OpenMode::WriteBuffered | OpenMode::WriteThrough) {
            inode.lock().current.clear();
        }
        disk.peak_handle_count = disk
            .peak_handle_count
            .max(Arc::strong_count(&disk.handle_token));
        Ok(Box::new(MemoryFile {
            _handle_token: disk.handle_token.clone(),
            file_system: self.clone(),
            inode,
            mode,
        }))
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        Ok(self.begin_call()?.find_inode(path)?.lock().current.clone())
    }

    fn read_origin(&self, path: &Path) -> io::Result<FileOrigin> {
        let disk = self.begin_call()?;
        let inode = disk.find_inode(path)?.lock().inode_number;
        Ok(FileOrigin {
            fingerprint: FileFingerprint {
                inode,
                birth_time: disk.has_birth_times.then(Default::default),
            },
            is_content_older_than_inode: false,
        })
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_call()?;
        let inode = disk.find_inode(source)?;
        disk.change_entries(vec![
            (get_name(source), None),
            (get_name(destination), Some(inode)),
        ]);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_call()?;
        disk.find_inode(path)?;
        disk.change_entries(vec![(get_name(path), None)]);
        Ok(())
    }

    fn get_available_bytes(&self, _: &Path) -> io::Result<u64> {
        let disk = self.begin_call()?;
        Ok(disk.capacity.map_or(u64::MAX, |capacity| {
            capacity.saturating_sub(disk.get_used_bytes())
        }))
    }
}

struct MemoryFile {
    _handle_token: Arc<()>,
    file_system: MemoryFileSystem,
    inode: Inode,
    mode: OpenMode,
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        drop(self.file_system.read_gate.read());
        self.file_system.run_hook();
        let mut disk = self.file_system.begin_call()?;
        disk.read_bytes += buffer.len() as u64;
        let range = offset as usize..offset as usize + buffer.len();
        if let Some((inode, offset)) = &disk.unreadable_sector
            && Arc::ptr_eq(inode, &self.inode)
            && range.contains(offset)
        {
            return Err(rustix::io::Errno::IO.into());
        }
        let content = self.inode.lock();
        if self.mode == OpenMode::ReadDirect || !content.is_cached {
            disk.device_read_bytes += buffer.len() as u64;
        }
        let data = content.current.get(range);
        buffer.copy_from_slice(data.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let end = offset as usize + data.len();
        self.file_system
            .begin_call()?
            .extend_file(&self.inode, end)?;
        self.inode.lock().current[offset as usize..end].copy_from_slice(data);
        self.inode.lock().is_cached = self.mode == OpenMode::WriteThrough;
        if self.mode == OpenMode::WriteSynchronous {
            self.sync_data()?;
        }
        Ok(())
    }

    fn allocate_space(&self, size: u64) -> io::Result<()> {
        self.file_system
            .begin_call()?
            .extend_file(&self.inode, size as usize)
    }

    fn sync_data(&self) -> io::Result<()> {
        let requests = self.file_system.sync_requests.lock().clone();
        if let Some(requests) = requests {
            let (request, release) = channel();
            _ = requests.send(request);
            _ = release.recv();
        }
        let _disk = self.file_system.begin_sync()?;
        let Content {
            current, synced, ..
        } = &mut *self.inode.lock();
        synced.clone_from(current);
        Ok(())
    }

    fn evict_pages(&self) -> io::Result<()> {
        self.inode.lock().is_cached = false;
        Ok(())
    }

    fn prefetch_range(&self, _: u64, length: u64) -> io::Result<()> {
        self.file_system.run_hook();
        self.file_system.lock_disk().prefetched_bytes += length;
        Ok(())
    }
}
