//! Encodes the updates of all watches of a node.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use tokio::sync::Mutex;
use walbroker_catalog::{Batch, Catalog, CatalogView};
use walbroker_core::{CatalogVersion, FormatLevel};
use walbroker_proto::v1::CatalogUpdate;
use walbroker_remote_store::{MAX_INLINE_TIMELINES, encode_batch_for_reader, run_work};

#[derive(Default)]
pub(super) struct UpdateEncoder {
    /// The last listing of every timeline, while any watch is sending it. Each large update is
    /// encoded under this lock, because that takes a core and several times the encoded size.
    snapshot: Mutex<((CatalogVersion, FormatLevel), Weak<Bytes>)>,
}

struct SharedBytes(Arc<Bytes>);

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Describes the next update of a view.
#[derive(Clone, Copy)]
pub(super) struct UpdateRequest {
    /// The version of the view's source.
    pub(super) version: CatalogVersion,
    pub(super) work_size: usize,
    pub(super) is_required: bool,
    pub(super) use_stored_format: bool,
    pub(super) max_format_level: FormatLevel,
}

/// The unsent parts of a snapshot, and its header.
pub(super) struct SnapshotEncoder {
    parts: Box<dyn Iterator<Item = Batch> + Send + Sync>,
    catalog: Catalog,
    max_format_level: FormatLevel,
}

impl SnapshotEncoder {
    pub(super) fn new(catalog: Catalog, max_format_level: FormatLevel) -> Self {
        Self {
            parts: Box::new(catalog.iter_snapshot_parts()),
            catalog,
            max_format_level,
        }
    }
}

impl UpdateEncoder {
    /// Returns the next part and the rest of `snapshot`, or else its header.
    pub(super) async fn encode_part(
        &self,
        mut snapshot: SnapshotEncoder,
    ) -> (Bytes, Option<SnapshotEncoder>) {
        let _guard = self.snapshot.lock().await;
        let work = move || {
            let level = snapshot.max_format_level;
            match snapshot.parts.next() {
                Some(part) => (encode_batch_for_reader(&part, level), Some(snapshot)),
                None => (
                    encode_batch_for_reader(&snapshot.catalog.to_snapshot_header(), level),
                    None,
                ),
            }
        };
        run_work(usize::MAX, work).await
    }

    /// Returns the entries of [`CatalogView::take_batch`], and the view.
    pub(super) async fn encode_update(
        &self,
        mut view: CatalogView,
        request: UpdateRequest,
    ) -> (Option<CatalogUpdate>, CatalogView) {
        if request.work_size <= MAX_INLINE_TIMELINES {
            return (take_entries(&mut view, request), view);
        }
        let mut snapshot = self.snapshot.lock().await;
        let is_shareable = request.use_stored_format && view.is_snapshot_due();
        let key = (request.version, request.max_format_level);
        if is_shareable
            && snapshot.0 == key
            && let Some(encoded) = snapshot.1.upgrade()
        {
            view.take_source();
            return (Some(create_shared_update(encoded)), view);
        }
        let work = move || (take_entries(&mut view, request), view);
        match run_work(request.work_size, work).await {
            (Some(update), view) if is_shareable => {
                let encoded = Arc::new(update.batch);
                *snapshot = (key, Arc::downgrade(&encoded));
                (Some(create_shared_update(encoded)), view)
            }
            result => result,
        }
    }
}

fn create_shared_update(encoded: Arc<Bytes>) -> CatalogUpdate {
    CatalogUpdate {
        batch: Bytes::from_owner(SharedBytes(encoded)),
        ..CatalogUpdate::default()
    }
}

fn take_entries(view: &mut CatalogView, request: UpdateRequest) -> Option<CatalogUpdate> {
    let batch = view.take_batch(request.is_required)?;
    Some(match request.use_stored_format {
        true => CatalogUpdate {
            batch: encode_batch_for_reader(&batch, request.max_format_level),
            ..CatalogUpdate::default()
        },
        false => (&batch).into(),
    })
}
