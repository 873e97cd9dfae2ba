//! Batch bodies, behind their checksums, are refused or give a catalog that can be used.
#![no_main]

use walbroker_catalog::{Batch, Catalog, CatalogScope, TimelineRequest};
use walbroker_core::{FormatLevel, NodeId};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Ok(contents) = postcard::from_bytes::<[(bool, &[u8]); 2]>(data) else {
        return;
    };
    let [Ok(first), Ok(second)] = contents.map(|(is_tagged, content)| {
        Batch::decode_content(FormatLevel(1 + u32::from(is_tagged)), content)
    }) else {
        return;
    };
    let batches = [first, second];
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
