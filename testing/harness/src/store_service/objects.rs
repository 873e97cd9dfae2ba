//! The objects of the store service, and an index whose lock makes a conditional create atomic.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::RwLock;
use s3s::dto::Metadata;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use walbroker_service::get_monotonic_nanos;

use super::RequestOutcome;

/// A stored object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub key: String,
    pub byte_count: u64,
    /// The XXH3-64 of the content.
    pub content_hash: u64,
}

enum Content {
    Memory {
        data: Bytes,
        _permit: OwnedSemaphorePermit,
    },
    File(PathBuf),
}

/// An immutable object, which is deleted with its last reference.
pub(super) struct StoredObject {
    content: Content,
    pub(super) byte_count: u64,
    pub(super) content_hash: u64,
    pub(super) metadata: Option<Metadata>,
    pub(super) creation_time: std::time::SystemTime,
}

impl StoredObject {
    pub(super) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        match &self.content {
            Content::Memory { data, .. } => {
                Ok(data.slice(range.start as usize..range.end as usize))
            }
            Content::File(path) => {
                let mut data = vec![0; (range.end - range.start) as usize];
                File::open(path)?.read_exact_at(&mut data, range.start)?;
                Ok(data.into())
            }
        }
    }
}

impl Drop for StoredObject {
    fn drop(&mut self) {
        if let Content::File(path) = &self.content {
            // The service may have removed the whole directory already.
            fs::remove_file(path).ok();
        }
    }
}

#[derive(Default)]
pub(super) struct ListingPage {
    pub(super) objects: Vec<ObjectSummary>,
    pub(super) common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one.
    pub(super) continuation: Option<String>,
}

pub(super) struct ObjectTable {
    directory: PathBuf,
    file_count: AtomicU64,
    /// The bytes that objects may still take in memory. Files would share the log nodes' disk, and
    /// its stalls would exceed the latency that the scenario has chosen for the store.
    free_memory: Arc<Semaphore>,
    index: RwLock<BTreeMap<String, Arc<StoredObject>>>,
}

impl ObjectTable {
    pub(super) fn new(directory: PathBuf, memory_bytes: usize) -> Self {
        Self {
            directory,
            file_count: AtomicU64::new(0),
            free_memory: Arc::new(Semaphore::new(memory_bytes)),
            index: RwLock::default(),
        }
    }

    pub(super) fn create_object(
        &self,
        data: Vec<u8>,
        content_hash: u64,
        metadata: Option<Metadata>,
    ) -> io::Result<StoredObject> {
        let byte_count = u32::try_from(data.len()).map_err(io::Error::other)?;
        let content = match self.free_memory.clone().try_acquire_many_owned(byte_count) {
            Ok(permit) => Content::Memory {
                data: data.into_boxed_slice().into(),
                _permit: permit,
            },
            Err(_) => {
                let name = self.file_count.fetch_add(1, Ordering::Relaxed).to_string();
                let path = self.directory.join(name);
                fs::write(&path, data)?;
                Content::File(path)
            }
        };
        Ok(StoredObject {
            content,
            byte_count: byte_count.into(),
            content_hash,
            metadata,
            creation_time: std::time::SystemTime::now(),
        })
    }

    /// Returns the outcome, and a time that precedes every read of the new object.
    pub(super) fn insert_object(
        &self,
        key: &str,
        object: StoredObject,
        is_conditional: bool,
    ) -> (RequestOutcome, u64) {
        let mut index = self.index.write();
        let completed_nanos = get_monotonic_nanos();
        if is_conditional && index.contains_key(key) {
            return (RequestOutcome::AlreadyExists, completed_nanos);
        }
        match index.insert(key.to_owned(), Arc::new(object)) {
            Some(_) => (RequestOutcome::Overwritten, completed_nanos),
            None => (RequestOutcome::Created, completed_nanos),
        }
    }

    pub(super) fn get_object(&self, key: &str) -> Option<Arc<StoredObject>> {
        self.index.read().get(key).cloned()
    }

    pub(super) fn remove_object(&self, key: &str) -> Option<Arc<StoredObject>> {
        self.index.write().remove(key)
    }

    pub(super) fn list_page(
        &self,
        prefix: &str,
        start_after: &str,
        delimiter: Option<&str>,
        max_entry_count: usize,
    ) -> ListingPage {
        let index = self.index.read();
        let mut page = ListingPage::default();
        let mut cursor = start_after.to_owned();
        loop {
            let start = if cursor.as_str() < prefix {
                Bound::Included(prefix)
            } else {
                Bound::Excluded(cursor.as_str())
            };
            let entry = index.range::<str, _>((start, Bound::Unbounded)).next();
            let Some((key, object)) = entry.filter(|(key, _)| key.starts_with(prefix)) else {
                return page;
            };
            if page.objects.len() + page.common_prefixes.len() == max_entry_count {
                page.continuation = Some(cursor);
                return page;
            }
            match delimiter
                .and_then(|delimiter| Some(key[prefix.len()..].find(delimiter)? + delimiter.len()))
            {
                Some(length) => {
                    let common_prefix = &key[..prefix.len() + length];
                    cursor = format!("{common_prefix}{}", char::MAX);
                    page.common_prefixes.push(common_prefix.to_owned());
                }
                None => {
                    cursor.clone_from(key);
                    page.objects.push(ObjectSummary {
                        key: key.clone(),
                        byte_count: object.byte_count,
                        content_hash: object.content_hash,
                    });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_objects_beyond_the_memory_limit_are_files() {
        let directory = tempfile::tempdir().unwrap();
        let table = ObjectTable::new(directory.path().to_owned(), 5);
        let count_files = || fs::read_dir(directory.path()).unwrap().count();
        let objects =
            [b"abc", b"def"].map(|data| table.create_object(data.into(), 0, None).unwrap());
        assert_eq!(count_files(), 1);
        assert_eq!(
            objects.map(|object| object.read_range(1..3).unwrap()),
            ["bc", "ef"]
        );
        let _object = table.create_object(b"ghijk".into(), 0, None).unwrap();
        assert_eq!(count_files(), 0);
    }
}
