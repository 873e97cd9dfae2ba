//! Batch bodies, behind their checksums, are refused or give a catalog that can be used.
#![no_main]

use walbroker_core::NodeId;
use walbroker_catalog::{Batch, Catalog, CatalogScope, TimelineRequest};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Ok(batches) = postcard::from_bytes::<[Batch; 2]>(data) else {
        return;
    };
    let node_scope = CatalogScope::Node(NodeId(1));
    for scope in [CatalogScope::All, node_scope] {
        let mut catalog = Catalog::with_scope(batches[0].cluster, scope);
        for mut batch in batches.clone() {
            batch.cluster = catalog.get_cluster_id();
            let previous = catalog.clone();
            if catalog.apply_batches(&[batch]).is_err() {
                break;
            }
            catalog.compute_batch(&previous);
            if scope == CatalogScope::All {
                catalog.restrict_scope(node_scope).to_snapshot();
                catalog
                    .place_timelines(&[TimelineRequest::new(7.into())])
                    .ok();
            }
        }
    }
});
