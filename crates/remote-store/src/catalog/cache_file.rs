//! The content of a catalog cache: the parts of a snapshot, its header, and then the differences
//! between published versions. A file that ends before the header thus has no version.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::Path;
use std::thread;

use walbroker_catalog::{Batch, Catalog, SnapshotPart};
use walbroker_core::CatalogVersion;

use super::format::{RECORD_PREFIX_BYTES, append_record, decode_batch, encode_batch, read_record};
use crate::StoreError;

/// One thread decodes about this much at a time.
const GROUP_BYTES: usize = 1 << 20;
/// A rewrite syncs after this many bytes.
const SYNC_BYTES: usize = 8 << 20;
const THREAD_COUNT: usize = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct CacheSize {
    pub(super) snapshot_bytes: usize,
    pub(super) difference_bytes: usize,
}

impl CacheSize {
    /// A byte of a difference takes about fifty times as long to load as one of the snapshot, so a
    /// large catalog is rewritten long before its file has doubled.
    pub(super) fn is_rewrite_due(self) -> bool {
        let max_bytes =
            (self.snapshot_bytes + (256 << 10)).min(self.snapshot_bytes / 64 + (4 << 20));
        self.difference_bytes > max_bytes
    }
}

enum Record {
    Part(SnapshotPart),
    Batch(Box<Batch>),
}

/// Returns the catalog, with [`walbroker_catalog::CatalogScope::All`].
pub(super) fn read_cache(path: &Path, file: &File) -> Result<(Catalog, CacheSize), StoreError> {
    let (name, mut reader) = (&path.display().to_string(), BufReader::new(file));
    let (mut catalog, mut size) = (Catalog::default(), CacheSize::default());
    let mut has_header = false;
    let to_error = |cause| StoreError::Io {
        path: path.to_owned(),
        cause,
    };
    // The threads decode later groups while this one applies the first.
    thread::scope(|scope| {
        let mut threads = VecDeque::new();
        loop {
            while threads.len() < THREAD_COUNT
                && let Some(records) = read_group(&mut reader).map_err(to_error)?
            {
                threads.push_back(scope.spawn(move || decode_group(name, &records)));
            }
            let Some(thread) = threads.pop_front() else {
                return Ok(());
            };
            for (record, byte_count) in thread.join().expect("decoding does not panic")? {
                *(if has_header {
                    &mut size.difference_bytes
                } else {
                    &mut size.snapshot_bytes
                }) += byte_count;
                match record {
                    Record::Part(_) if has_header => {
                        return Err(StoreError::from_corruption(
                            name,
                            "a part follows the header",
                        ));
                    }
                    Record::Part(part) => catalog.add_part(part)?,
                    Record::Batch(batch) if has_header => {
                        catalog = std::mem::take(&mut catalog).into_applied(&[*batch])?
                    }
                    Record::Batch(header) => {
                        catalog.apply_header(*header)?;
                        has_header = true;
                    }
                }
            }
        }
    })?;
    let to_error = || StoreError::from_corruption(name, "truncated snapshot");
    has_header.then_some((catalog, size)).ok_or_else(to_error)
}

fn read_group(reader: &mut impl io::Read) -> io::Result<Option<Vec<Vec<u8>>>> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < GROUP_BYTES
        && let Some(record) = read_record(reader)?
    {
        byte_count += RECORD_PREFIX_BYTES + record.len();
        records.push(record);
    }
    Ok((byte_count > 0).then_some(records))
}

fn decode_group(name: &str, records: &[Vec<u8>]) -> Result<Vec<(Record, usize)>, StoreError> {
    let decode_record = |encoded: &Vec<u8>| {
        let batch = decode_batch(name, encoded)?;
        let record = match batch.version {
            CatalogVersion(0) => Record::Part(Catalog::default().prepare_part(batch)?),
            _ => Record::Batch(batch.into()),
        };
        Ok((record, RECORD_PREFIX_BYTES + encoded.len()))
    };
    records.iter().map(decode_record).collect()
}

/// Writes a durable snapshot to a new file at `path`, and returns its size. One sync of the whole
/// file would stall the log's syncs on the same disk.
pub(super) fn write_cache(path: &Path, catalog: &Catalog) -> io::Result<(File, CacheSize)> {
    let (mut file, mut size) = (File::create(path)?, CacheSize::default());
    let mut records = Vec::new();
    for part in catalog.iter_snapshot_parts() {
        append_record(&encode_batch(&part), &mut records);
        if records.len() >= SYNC_BYTES {
            size.snapshot_bytes += write_records(&mut file, &std::mem::take(&mut records))?;
        }
    }
    append_record(&encode_batch(&catalog.to_snapshot_header()), &mut records);
    size.snapshot_bytes += write_records(&mut file, &records)?;
    Ok((file, size))
}

/// Durably appends the difference from `previous` to `catalog`, and returns its size.
pub(super) fn append_difference(
    file: &mut File,
    catalog: &Catalog,
    previous: &Catalog,
) -> io::Result<usize> {
    let mut record = Vec::new();
    append_record(&encode_batch(&catalog.compute_batch(previous)), &mut record);
    write_records(file, &record)
}

fn write_records(file: &mut File, records: &[u8]) -> io::Result<usize> {
    file.write_all(records)?;
    file.sync_data()?;
    Ok(records.len())
}
