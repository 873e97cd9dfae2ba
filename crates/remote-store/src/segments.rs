//! Complete segments. An object is the log's bytes, or [zstd frames](crate::segment_frames) of them,
//! so that other tools can read it. Checksums and digests describe the log's bytes in both forms.
//!
//! On S3, a metadata header holds one checksum per block, so that ranged reads are verified too.
//! A segment without that header, as in a directory store, has the same text in an object beside it.
//! A segment with neither cannot be read.

use std::ops::Range;

use bytes::Bytes;
use object_store::{Attribute, Attributes, PutOptions};
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use crate::background::run_background;
use crate::blocking::run_blocking;
use crate::keys::{format_checksums_key, format_segment_key};
use crate::retry::retry_corrupt_read;
use crate::segment_frames::{compress_segment, decode_segment};
use crate::store::ObjectPart;
use crate::store_times::get_unix_seconds;
use crate::{CreateOutcome, ObjectReference, RemoteStore, StoreError};

const CHECKSUMS_ATTRIBUTE: Attribute =
    Attribute::Metadata(std::borrow::Cow::Borrowed("walbroker-checksums-v1"));
/// Marks a segment whose store has verified it on arrival. A directory and 0.5.0 set none.
const VERIFIED_ATTRIBUTE: Attribute =
    Attribute::Metadata(std::borrow::Cow::Borrowed("walbroker-verified"));
/// The Unix time of the upload in seconds, on the uploader's clock. A directory and 0.6.0 set none.
pub(crate) const UPLOAD_TIME_ATTRIBUTE: Attribute =
    Attribute::Metadata(std::borrow::Cow::Borrowed("walbroker-upload-time"));
const CHECKSUM_DIGITS: usize = 8;
/// The bytes of unverified segments that one store handle reads at a time.
pub(crate) const MAX_COMPARISON_BYTES: u64 = 16 << 20;
const COMPARISON_READ_BYTES: u64 = 2 << 20;

/// At most 128 blocks keep the header at half of S3's 2 KiB limit on metadata.
pub(crate) fn get_block_bytes(segment_size: SegmentSize) -> u64 {
    (segment_size.to_bytes() / 128)
        .max(64 << 10)
        .min(segment_size.to_bytes())
}

fn compute_checksums(data: &[u8], block_bytes: u64) -> impl Iterator<Item = u32> {
    data.chunks(block_bytes as usize)
        .map(|block| xxh3_64(block) as u32)
}

fn join_checksums(checksums: impl IntoIterator<Item = u32>) -> String {
    let format_checksum = |checksum| format!("{checksum:0CHECKSUM_DIGITS$x}");
    checksums.into_iter().map(format_checksum).collect()
}

fn format_checksums(data: &[u8], block_bytes: u64) -> String {
    join_checksums(compute_checksums(data, block_bytes))
}

pub(crate) fn build_digest(
    byte_count: u64,
    checksums: impl IntoIterator<Item = u32>,
) -> ObjectDigest {
    ObjectDigest {
        byte_count,
        checksum: xxh3_64(join_checksums(checksums).as_bytes()),
    }
}

fn find_header(part: &ObjectPart) -> Option<Bytes> {
    let header = part.attributes.get(&CHECKSUMS_ATTRIBUTE)?;
    Some(Bytes::copy_from_slice(header.as_bytes()))
}

/// Returns the digest of a complete segment.
pub fn compute_segment_digest(segment_size: SegmentSize, data: &[u8]) -> ObjectDigest {
    build_digest(
        data.len() as u64,
        compute_checksums(data, get_block_bytes(segment_size)),
    )
}

/// Returns the first checksum block that lies wholly in a segment's `suffix`, and the digest of the
/// blocks from there on.
pub fn compute_suffix_digest(segment_size: SegmentSize, suffix: &[u8]) -> (u32, ObjectDigest) {
    let (byte_count, block_bytes) = (segment_size.to_bytes(), get_block_bytes(segment_size));
    let blocks = &suffix[suffix.len() % block_bytes as usize..];
    let checksum = compute_segment_digest(segment_size, blocks).checksum;
    let first_block = (byte_count - blocks.len() as u64) / block_bytes;
    (
        first_block as u32,
        ObjectDigest {
            byte_count,
            checksum,
        },
    )
}

/// Hashes the part of a segment's `checksums` that covers the blocks from `first_block` on.
pub(crate) fn hash_checksums(checksums: &[u8], first_block: u32) -> u64 {
    xxh3_64(
        checksums
            .get(first_block as usize * CHECKSUM_DIGITS..)
            .unwrap_or_default(),
    )
}

/// A complete segment as its object will hold it.
#[derive(Clone)]
pub struct EncodedSegment {
    size: SegmentSize,
    checksums: String,
    object: Bytes,
}

impl EncodedSegment {
    /// Fails unless `data` has a valid segment size.
    pub fn from_log(data: Bytes) -> Result<Self, StoreError> {
        let size = SegmentSize::try_from(data.len() as u64)
            .map_err(|error| StoreError::InvalidRequest(error.to_string()))?;
        Ok(Self {
            size,
            checksums: format_checksums(&data, get_block_bytes(size)),
            object: data,
        })
    }

    /// Like [`Self::from_log`], but compresses `data` if that saves an eighth. Release 0.5.0 cannot read
    /// the result.
    pub async fn compress_log(data: Bytes) -> Result<Self, StoreError> {
        run_background(move || {
            let segment = Self::from_log(data)?;
            let object = compress_segment(segment.size, &segment.object).unwrap_or(segment.object);
            Ok(Self { object, ..segment })
        })
        .await
    }
}

impl RemoteStore {
    /// Stores a complete, committed segment unless it is stored already.
    ///
    /// `Ok` proves that the store holds exactly `data`, in either form. [`StoreError::Mismatch`] means
    /// that it holds other bytes. After any other error, the call may be repeated.
    pub async fn upload_segment(
        &self,
        timeline: TimelineId,
        index: SegmentIndex,
        data: Bytes,
    ) -> Result<CreateOutcome, StoreError> {
        (self.upload_encoded_segment(timeline, index, EncodedSegment::from_log(data)?)).await
    }

    /// Like [`Self::upload_segment`], in the form of `segment`.
    pub async fn upload_encoded_segment(
        &self,
        timeline: TimelineId,
        index: SegmentIndex,
        segment: EncodedSegment,
    ) -> Result<CreateOutcome, StoreError> {
        let pending_uploads = self.get_pending_uploads();
        let max_duration = self.get_max_write_duration(segment.object.len() as u64);
        pending_uploads.extend_deadline(timeline, max_duration);
        self.create_segment(timeline, index, segment)
            .await
            .inspect_err(|_| pending_uploads.extend_deadline(timeline, MAX_PUT_DELAY))
    }

    /// Returns the log's bytes in a segment's object, without its checksums.
    pub async fn read_unverified_segment(
        &self,
        key: &str,
        segment_size: SegmentSize,
    ) -> Result<Bytes, StoreError> {
        retry_corrupt_read(|| async {
            let key = key.to_owned();
            let Some(object) = self.read_object(&key).await? else {
                return Err(StoreError::NotFound { key });
            };
            run_blocking(move || decode_segment(&key, segment_size, object)).await
        })
        .await
    }

    /// Decides whether an object that differs from `segment` is another form of the same bytes, as from
    /// a node with other settings or another version of zstd.
    async fn require_equal_content(
        &self,
        key: &str,
        segment: EncodedSegment,
    ) -> Result<(), StoreError> {
        let key = key.to_owned();
        let stored_data = match self.read_unverified_segment(&key, segment.size).await {
            Err(StoreError::Corrupt { .. }) => return Err(StoreError::Mismatch { key }),
            result => result?,
        };
        run_blocking(move || {
            let is_equal = decode_segment(&key, segment.size, segment.object)? == stored_data;
            is_equal.then_some(()).ok_or(StoreError::Mismatch { key })
        })
        .await
    }

    async fn create_segment(
        &self,
        timeline: TimelineId,
        index: SegmentIndex,
        segment: EncodedSegment,
    ) -> Result<CreateOutcome, StoreError> {
        let checksums = segment.checksums.clone();
        // The create fails on a store that does not verify uploads.
        let attributes = Attributes::from_iter([
            (CHECKSUMS_ATTRIBUTE, checksums.clone()),
            (VERIFIED_ATTRIBUTE, "1".to_owned()),
            (UPLOAD_TIME_ATTRIBUTE, get_unix_seconds().to_string()),
        ]);
        let key = format_segment_key(timeline, index);
        let create = self.create_object_with_attributes(&key, segment.object.clone(), attributes);
        let outcome = match create.await {
            Err(StoreError::Mismatch { .. }) => {
                // The first difference may be in the response only.
                if self
                    .require_equal_content(&key, segment.clone())
                    .await
                    .is_err()
                {
                    self.require_equal_content(&key, segment).await?;
                }
                CreateOutcome::AlreadyStored
            }
            result => result?,
        };
        // The object comes second, so that it describes the content that won. After a crash in
        // between, the segment does not count as uploaded, and the next upload adds the object.
        let has_header = self.get_directory().is_none()
            && (outcome == CreateOutcome::Created
                || find_header(&self.read_part(&key, Some(0..1)).await?).is_some());
        if !has_header {
            let (key, checksums) = (format_checksums_key(&key), Bytes::from(checksums));
            match self.create_object(&key, checksums.clone()).await {
                // The object has these bytes, so other checksums are damaged or those of a deleted object.
                Err(StoreError::Mismatch { .. }) => {
                    self.send_put(&key, checksums, PutOptions::default())
                        .await?;
                    self.sync_directory_entries(&key).await?;
                }
                result => _ = result?,
            }
        }
        Ok(outcome)
    }

    /// Returns exactly the bytes of `range`, which may span several uploaded segments.
    pub async fn read_segment_range(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> Result<Bytes, StoreError> {
        let mut parts = Vec::new();
        let mut lsn = range.start;
        while lsn < range.end {
            let segment = segment_size.get_range(segment_size.get_index(lsn));
            let end_lsn = segment.end.min(range.end);
            let result = self
                .read_segment_piece(timeline, segment_size, lsn..end_lsn)
                .await;
            if let Err(StoreError::NotFound { .. }) = result {
                self.get_suspension().request_check();
            }
            parts.push(result?);
            lsn = end_lsn;
        }
        Ok(match parts.as_slice() {
            [part] => part.clone(),
            parts => parts.concat().into(),
        })
    }

    /// Returns `range` of one segment, which need not be uploaded.
    pub(crate) async fn read_segment_piece(
        &self,
        timeline: TimelineId,
        segment_size: SegmentSize,
        range: Range<Lsn>,
    ) -> Result<Bytes, StoreError> {
        self.get_suspension().require_inactive()?;
        self.confirm_cluster().await?;
        let segment = (timeline, segment_size.get_index(range.start));
        let key = format_segment_key(timeline, segment.1);
        let segment_lsn = segment_size.round_down(range.start);
        let offsets = range.start - segment_lsn..range.end - segment_lsn;
        let read = || self.read_segment_part(segment, segment_size, offsets.clone());
        let (data, digest) = retry_corrupt_read(read).await?;
        let object = ObjectReference { key, digest };
        self.get_segment_confirmation()
            .confirm_segment(object)
            .await?;
        Ok(data)
    }

    /// Returns the checksums of segment `key`, of which `part` has been read.
    pub(crate) async fn read_checksums(
        &self,
        key: &str,
        part: &ObjectPart,
    ) -> Result<Bytes, StoreError> {
        if let Some(checksums) = find_header(part) {
            return Ok(checksums);
        }
        match self.read_part(&format_checksums_key(key), None).await {
            Err(StoreError::NotFound { .. }) => Err(StoreError::MissingChecksums {
                key: key.to_owned(),
            }),
            result => Ok(result?.data),
        }
    }

    /// Returns whether the checksums of `segment`, of which `part` has been read, describe its
    /// `byte_count` stored bytes. It reads them all, unless the store has verified them on arrival.
    pub(crate) async fn is_segment_intact(
        &self,
        segment: (TimelineId, SegmentIndex),
        byte_count: u64,
        part: &ObjectPart,
    ) -> Result<bool, StoreError> {
        if part.attributes.get(&VERIFIED_ATTRIBUTE).is_some() {
            return Ok(true);
        }
        let Ok(segment_size) = SegmentSize::try_from(byte_count) else {
            return Ok(false);
        };
        let read_bytes = COMPARISON_READ_BYTES.clamp(get_block_bytes(segment_size), byte_count);
        let permit_count = read_bytes.min(MAX_COMPARISON_BYTES) as u32;
        let _permits = self
            .get_comparison_permits()
            .acquire_many(permit_count)
            .await;
        for offset in (0..byte_count).step_by(read_bytes as usize) {
            let read =
                || self.read_segment_part(segment, segment_size, offset..offset + read_bytes);
            match retry_corrupt_read(read).await {
                Err(StoreError::Corrupt { .. }) => return Ok(false),
                result => _ = result?,
            }
        }
        Ok(true)
    }

    /// Also returns the digest of the whole segment.
    async fn read_segment_part(
        &self,
        segment: (TimelineId, SegmentIndex),
        segment_size: SegmentSize,
        offsets: Range<u64>,
    ) -> Result<(Bytes, ObjectDigest), StoreError> {
        let key = &format_segment_key(segment.0, segment.1);
        let block_bytes = get_block_bytes(segment_size);
        let first_block = offsets.start / block_bytes;
        let aligned = first_block * block_bytes..offsets.end.next_multiple_of(block_bytes);
        let part = (self.read_segment_blocks(segment, segment_size, aligned.clone())).await?;
        if part.data.len() as u64 != aligned.end - aligned.start {
            let reason = format!("the read of {aligned:?} returned {} bytes", part.data.len());
            return Err(StoreError::from_corruption(key, reason));
        }
        let checksums = self.read_checksums(key, &part).await?;
        let expected = checksums
            .get(first_block as usize * CHECKSUM_DIGITS..)
            .unwrap_or_default();
        if !expected.starts_with(format_checksums(&part.data, block_bytes).as_bytes()) {
            return Err(StoreError::from_corruption(
                key,
                format!("checksum mismatch in bytes {aligned:?}"),
            ));
        }
        let digest = ObjectDigest {
            byte_count: segment_size.to_bytes(),
            checksum: hash_checksums(&checksums, 0),
        };
        let range =
            (offsets.start - aligned.start) as usize..(offsets.end - aligned.start) as usize;
        Ok((part.data.slice(range), digest))
    }
}
