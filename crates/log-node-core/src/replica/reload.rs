//! Reading the log's suffix back into the cache, because a replacement of earlier bytes rewrites it.

use std::ops::Range;

use bytes::Bytes;
use walbroker_core::Lsn;

use super::Replica;
use crate::context::Context;
use crate::record_cache::CacheCursor;

#[derive(Debug)]
pub(super) struct Reload {
    cursor: CacheCursor,
    end_lsn: Lsn,
    log_version: u64,
}

impl Replica {
    /// A suffix above half of the cache waits until a peer has trimmed the differing bytes.
    pub(super) fn start_reload(&mut self, context: &mut Context, lsn: Lsn) {
        if !self.quorum.is_reading
            && self.acceptor.end_lsn - lsn <= context.settings.cache_bytes / 2
        {
            self.quorum.reload = Some(Box::new(Reload {
                cursor: CacheCursor::default(),
                end_lsn: lsn,
                log_version: self.log.get_version(),
            }));
            self.request_local_read(context, lsn..self.log.get_flush_lsn());
        }
    }

    /// Handles `data`, which the disk has at `lsn`.
    pub(super) fn continue_reload(&mut self, context: &mut Context, lsn: Lsn, data: &[u8]) {
        if let Some(reload) = &mut self.quorum.reload
            && (reload.end_lsn, reload.log_version) == (lsn, self.log.get_version())
            && !data.is_empty()
        {
            let (end_lsn, data) = (lsn + data.len() as u64, Bytes::copy_from_slice(data));
            (context.cache).push_chunk(context.now, &mut reload.cursor, lsn, data);
            reload.end_lsn = end_lsn;
            if !self.log.is_cached(context, end_lsn) {
                self.request_local_read(context, end_lsn..self.log.get_flush_lsn());
            }
        }
    }

    /// Returns a non-empty prefix of the non-empty `range`, if its first byte is cached or reloaded.
    pub(super) fn read_reloaded(&self, context: &Context, range: Range<Lsn>) -> Option<Bytes> {
        self.log.read_cached(context, range.clone()).or_else(|| {
            let reload = self.quorum.reload.as_ref();
            let reload = reload.filter(|it| it.log_version == self.log.get_version())?;
            context.cache.read_prefix(reload.cursor, range)
        })
    }
}
