//! The objects of the store service: one file each, and an index whose lock makes a conditional
//! create atomic.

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

/// An immutable file, which is deleted with its last reference.
pub(super) struct ObjectFile {
    path: PathBuf,
    pub(super) byte_count: u64,
    pub(super) content_hash: u64,
    pub(super) metadata: Option<Metadata>,
}

impl ObjectFile {
    pub(super) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut data = vec![0; (range.end - range.start) as usize];
        File::open(&self.path)?.read_exact_at(&mut data, range.start)?;
        Ok(data.into())
    }
}

impl Drop for ObjectFile {
    fn drop(&mut self) {
        // The service may have removed the whole directory already.
        fs::remove_file(&self.path).ok();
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
    index: RwLock<BTreeMap<String, Arc<ObjectFile>>>,
}

impl ObjectTable {
    pub(super) fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file_count: AtomicU64::new(0),
            index: RwLock::default(),
        }
    }

    pub(super) fn write_file(
        &self,
        data: &[u8],
        content_hash: u64,
        metadata: Option<Metadata>,
    ) -> io::Result<ObjectFile> {
        let path = self
            .directory
            .join(self.file_count.fetch_add(1, Ordering::Relaxed).to_string());
        let file = ObjectFile {
            path,
            byte_count: data.len() as u64,
            content_hash,
            metadata,
        };
        fs::write(&file.path, data)?;
        Ok(file)
    }

    /// Returns the outcome, and a time that precedes every read of the new object.
    pub(super) fn insert_object(
        &self,
        key: &str,
        file: ObjectFile,
        is_conditional: bool,
    ) -> (RequestOutcome, u64) {
        let mut index = self.index.write();
        let completed_nanos = get_monotonic_nanos();
        if is_conditional && index.contains_key(key) {
            return (RequestOutcome::AlreadyExists, completed_nanos);
        }
        match index.insert(key.to_owned(), Arc::new(file)) {
            Some(_) => (RequestOutcome::Overwritten, completed_nanos),
            None => (RequestOutcome::Created, completed_nanos),
        }
    }

    pub(super) fn get_object(&self, key: &str) -> Option<Arc<ObjectFile>> {
        self.index.read().get(key).cloned()
    }

    pub(super) fn remove_object(&self, key: &str) -> Option<Arc<ObjectFile>> {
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
            let Some((key, file)) = entry.filter(|(key, _)| key.starts_with(prefix)) else {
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
                        byte_count: file.byte_count,
                        content_hash: file.content_hash,
                    });
                }
            }
        }
    }
}
