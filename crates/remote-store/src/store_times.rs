//! The times of segments and repairs, on the store's clock and on the uploader's.
//!
//! A segment is as young as either clock shows, so one wrong clock cannot date it before its commit.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use object_store::{Attributes, PutOptions};
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::{NodeId, TimelineId};
use walbroker_retention_core::SegmentSearch;

use crate::blocking::run_blocking;
use crate::keys::{PROBES_PREFIX, TIMES_PREFIX, format_segment_key};
use crate::segments::UPLOAD_TIME_ATTRIBUTE;
use crate::store::ObjectPart;
use crate::{RemoteStore, StoreError};

/// An uploader's time that is further ahead of this machine's clock proves that one of the two is wrong.
const MAX_CLOCK_SKEW_SECONDS: u64 = 30;

/// A reading of the store's clock and of this machine's, in whole seconds.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// This machine's Unix time, just after the store's.
    pub unix_seconds: u64,
    /// By how much the store's clock is behind. It is negative if that is ahead.
    pub lag_seconds: i64,
}

pub(crate) fn get_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Dates the synced `file` at `unix_seconds` if its file server's clock is behind that. A directory
/// store has no other metadata.
pub(crate) fn raise_modification_time(file: &File, unix_seconds: u64) -> io::Result<()> {
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds);
    if file.metadata()?.modified()? >= time {
        return Ok(());
    }
    file.set_modified(time)?;
    file.sync_all()
}

fn format_repair_key(timeline: TimelineId) -> String {
    format!("{TIMES_PREFIX}repairs/{timeline}")
}

impl RemoteStore {
    /// Invalidates the commit times of `timeline` so far, on every node that has ever had a replica.
    /// The call precedes a repair, which gives their LSNs to new bytes.
    pub async fn record_repair(&self, timeline: TimelineId) -> Result<(), StoreError> {
        let attributes =
            Attributes::from_iter([(UPLOAD_TIME_ATTRIBUTE, get_unix_seconds().to_string())]);
        let content = Bytes::from_static(b"repair");
        (self.send_put(&format_repair_key(timeline), content, attributes.into())).await
    }

    /// Returns the Unix time in seconds of the last [`Self::record_repair`] of `timeline`.
    pub async fn find_repair_time(&self, timeline: TimelineId) -> Result<Option<u64>, StoreError> {
        let part = self.read_metadata(&format_repair_key(timeline)).await?;
        Ok(part.and_then(|part| self.find_segment_time(&part, Some(0))))
    }

    /// Compares the clocks by writing a probe.
    pub async fn read_clocks(&self, node: NodeId) -> Result<ClockReading, StoreError> {
        let key = format!("{PROBES_PREFIX}clock-{node}");
        self.send_put(&key, Bytes::from_static(b"probe"), PutOptions::default())
            .await?;
        let probe = self.read_metadata(&key).await?;
        let store_seconds = probe.map_or(0, |probe| probe.modified_seconds);
        let unix_seconds = get_unix_seconds();
        Ok(ClockReading {
            unix_seconds,
            lag_seconds: unix_seconds as i64 - store_seconds,
        })
    }

    /// Completes `search`, whose time is on this machine's clock, with one small read per step. Without
    /// [`ClockReading::lag_seconds`], a segment that lacks its uploader's time counts as young.
    pub async fn search_segments(
        &self,
        catalog: &Catalog,
        spec: &TimelineSpec,
        lag_seconds: Option<i64>,
        search: &mut SegmentSearch,
    ) -> Result<(), StoreError> {
        while let Some(index) = search.get_next_segment() {
            let owner = catalog.find_segment_owner(spec.id, spec.segment_size, index);
            let part = self
                .read_metadata(&format_segment_key(owner, index))
                .await?;
            search.record_time(part.and_then(|part| self.find_segment_time(&part, lag_seconds)));
        }
        Ok(())
    }

    /// Returns the later of the uploader's time and the store's, on this machine's clock. If the first is in the
    /// future, it would delay the expiry without a bound, and only a second wrong clock could falsify the store's.
    fn find_segment_time(&self, part: &ObjectPart, lag_seconds: Option<i64>) -> Option<u64> {
        let store_seconds = u64::try_from(part.modified_seconds).ok()?;
        let upload_seconds = match part.attributes.get(&UPLOAD_TIME_ATTRIBUTE) {
            Some(text) => text.parse().ok()?,
            None if lag_seconds.is_some() || self.get_directory().is_some() => store_seconds,
            None => return None,
        };
        let store_seconds = store_seconds.saturating_add_signed(lag_seconds.unwrap_or(0));
        if lag_seconds.is_some() && upload_seconds > get_unix_seconds() + MAX_CLOCK_SKEW_SECONDS {
            return Some(store_seconds);
        }
        Some(store_seconds.max(upload_seconds))
    }

    /// Returns `None` if `key` is absent, or the store states no time.
    async fn read_metadata(&self, key: &str) -> Result<Option<ObjectPart>, StoreError> {
        let mut part = match self.read_header(key).await {
            Err(StoreError::NotFound { .. }) => return Ok(None),
            result => result?,
        };
        // A file's modification time can be the uploader's, but only its file server sets the change time.
        if let Some(path) = self.get_directory().map(|directory| directory.join(key))
            && part.modified_seconds > (get_unix_seconds() + MAX_CLOCK_SKEW_SECONDS) as i64
            && let Ok(metadata) = run_blocking(move || path.metadata()).await
        {
            let upload_time = part.modified_seconds.to_string();
            (part.attributes).insert(UPLOAD_TIME_ATTRIBUTE, upload_time.into());
            part.modified_seconds = part.modified_seconds.min(metadata.ctime());
        }
        Ok(Some(part).filter(|part| part.modified_seconds > 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_upload_time_in_the_future_yields_to_the_stores() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&crate::StoreSettings::from_directory(&directory)).unwrap();
        let now = get_unix_seconds();
        for (upload_seconds, lag_seconds, expected_seconds) in [
            (now + 10, Some(0), now + 10),
            (now + 3600, Some(0), 1000),
            (now + 3600, None, now + 3600),
        ] {
            let part = ObjectPart {
                attributes: [(UPLOAD_TIME_ATTRIBUTE, upload_seconds.to_string())]
                    .into_iter()
                    .collect(),
                modified_seconds: 1000,
                data: Bytes::new(),
                object_bytes: 0,
                version: None,
            };
            assert_eq!(
                store.find_segment_time(&part, lag_seconds),
                Some(expected_seconds)
            );
        }
    }

    #[tokio::test]
    async fn file_whose_upload_time_is_in_the_future_is_dated_by_its_file_server() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&crate::StoreSettings::from_directory(&directory)).unwrap();
        // The file system's clock is coarser.
        let (path, start_seconds) = (directory.path().join("segment"), get_unix_seconds() - 1);
        std::fs::write(&path, "bytes").unwrap();
        raise_modification_time(&File::open(path).unwrap(), start_seconds + 3600).unwrap();
        let part = store.read_metadata("segment").await.unwrap().unwrap();
        let seconds = store.find_segment_time(&part, Some(0)).unwrap();
        assert!((start_seconds..=get_unix_seconds()).contains(&seconds));
        let unchecked_seconds = store.find_segment_time(&part, None);
        assert_eq!(unchecked_seconds, Some(start_seconds + 3600));
    }

    #[test]
    fn file_has_the_later_of_its_own_time_and_the_uploaders() {
        let file = tempfile::tempfile().unwrap();
        let to_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        file.set_modified(to_time(1000)).unwrap();
        for (upload_seconds, expected_seconds) in [(500, 1000), (2000, 2000)] {
            raise_modification_time(&file, upload_seconds).unwrap();
            let time = file.metadata().unwrap().modified().unwrap();
            assert_eq!(time, to_time(expected_seconds));
        }
    }
}
