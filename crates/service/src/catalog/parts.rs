//! Splits large responses, because a gRPC client refuses a message above 4 MiB by default.

use std::iter;

use itertools::Itertools;
use prost::Message;
use walbroker_proto::v1::{CatalogUpdate, ChangeCatalogResponse};

const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A gRPC stream keeps a buffer of the size of its largest message until it ends, so parts are small.
const MAX_BATCH_PREFIX_BYTES: usize = 32 << 10;
const MAX_PART_TIMELINES: usize = 1000;

/// The messages of one response.
pub(super) type Parts<T> = Box<dyn Iterator<Item = T> + Send + Sync>;

/// Only the last part has the fields that answer a request or describe the node.
pub(super) fn split_update(
    mut update: CatalogUpdate,
    accepts_batch_prefixes: bool,
) -> Parts<CatalogUpdate> {
    if accepts_batch_prefixes && update.batch.len() > MAX_BATCH_PREFIX_BYTES {
        let prefix_bytes =
            (update.batch.len() - 1) / MAX_BATCH_PREFIX_BYTES * MAX_BATCH_PREFIX_BYTES;
        let mut prefix = update.batch.split_to(prefix_bytes);
        let prefixes = (0..prefix_bytes / MAX_BATCH_PREFIX_BYTES).map(move |_| CatalogUpdate {
            batch: prefix.split_to(MAX_BATCH_PREFIX_BYTES),
            is_batch_prefix: true,
            ..CatalogUpdate::default()
        });
        return Box::new(prefixes.chain([update]));
    }
    if !update.batch.is_empty() || update.encoded_len() <= MAX_MESSAGE_BYTES {
        return Box::new(iter::once(update));
    }
    let template = CatalogUpdate {
        cluster: update.cluster.clone(),
        version: update.version,
        is_incomplete: true,
        ..CatalogUpdate::default()
    };
    let first = CatalogUpdate {
        nodes: std::mem::take(&mut update.nodes),
        shards: std::mem::take(&mut update.shards),
        ..template.clone()
    };
    let entries = split_entries(&mut update.timelines)
        .zip_longest(split_entries(&mut update.deleted_timelines));
    let parts = entries.map(move |entries| {
        let (timelines, deleted_timelines) = entries.or_default();
        CatalogUpdate {
            timelines,
            deleted_timelines,
            ..template.clone()
        }
    });
    Box::new(iter::once(first).chain(parts).chain([update]))
}

/// Each part has the outcome.
pub(super) fn split_change_response(
    mut response: ChangeCatalogResponse,
) -> Parts<ChangeCatalogResponse> {
    if response.timelines.is_empty() || response.encoded_len() <= MAX_MESSAGE_BYTES {
        return Box::new(iter::once(response));
    }
    Box::new(
        split_entries(&mut response.timelines).map(move |timelines| ChangeCatalogResponse {
            timelines,
            ..response.clone()
        }),
    )
}

/// Empties `entries`.
fn split_entries<T>(entries: &mut Vec<T>) -> impl Iterator<Item = Vec<T>> + use<T> {
    let entries = std::mem::take(entries).into_iter();
    entries.batching(|entries| {
        Some(Vec::from_iter(entries.take(MAX_PART_TIMELINES))).filter(|part| !part.is_empty())
    })
}
