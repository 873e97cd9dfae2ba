//! The order in which a frame stores the operations of a batch.

use rustc_hash::{FxBuildHasher, FxHashMap};
use walbroker_core::storage::WriteOperation;

/// Makes each timeline's operations adjacent and keeps their order, so that its appends become one
/// extent. Timelines are independent, so the batch has the same effect. This is a counting sort.
pub(crate) fn group_by_timeline(operations: &[WriteOperation]) -> Vec<&WriteOperation> {
    let mut groups = FxHashMap::with_capacity_and_hasher(operations.len(), FxBuildHasher);
    let mut offsets = vec![0_u32; operations.len()];
    let group_indexes: Vec<_> = (operations.iter())
        .map(|operation| {
            let next_index = groups.len() as u32;
            let index = *groups
                .entry(operation.get_timeline_id())
                .or_insert(next_index);
            offsets[index as usize] += 1;
            index
        })
        .collect();
    let mut end_offset = 0;
    for offset in &mut offsets[..groups.len()] {
        (*offset, end_offset) = (end_offset, end_offset + *offset);
    }
    let mut grouped: Vec<_> = operations.iter().collect();
    for (operation, index) in operations.iter().zip(group_indexes) {
        let offset = &mut offsets[index as usize];
        grouped[*offset as usize] = operation;
        *offset += 1;
    }
    grouped
}
