//! The last row that a broker sent for each handle and slot.

use walbroker_core::NodeId;

use crate::blocks::BlockArray;
use crate::rows::{Key, Source, Version};

/// The base of a publisher's next delta. It takes exactly two cache lines.
#[derive(Clone, Debug)]
#[repr(align(64))]
pub(super) struct Base {
    pub(super) source: Source,
    pub(super) version: Version,
}

const _: () = assert!(size_of::<Option<Base>>() == 128);

/// A row's key alone gives the address of its base, so no other base is read.
#[derive(Clone, Debug, Default)]
pub(super) struct Bases {
    /// Indexed by slot, and then by handle. A broker assigns the lowest vacant slot.
    columns: Vec<BlockArray<Option<Base>>>,
}

impl Bases {
    #[inline]
    pub(super) fn get(&self, key: Key) -> Option<&Option<Base>> {
        (self.columns.get(usize::from(key.get_slot()))?).get(key.get_handle())
    }

    #[inline]
    pub(super) fn get_mut(&mut self, key: Key) -> Option<&mut Option<Base>> {
        (self.columns.get_mut(usize::from(key.get_slot()))?).get_mut(key.get_handle())
    }

    pub(super) fn iter_handle(&self, handle: u32) -> impl Iterator<Item = &Option<Base>> {
        (self.columns.iter()).filter_map(move |column| column.get(handle))
    }

    pub(super) fn insert_base(&mut self, key: Key, base: Base) {
        let (handle, slot) = (key.get_handle(), usize::from(key.get_slot()));
        // A node that reconnects may get another slot.
        self.remove_bases(handle, |node| node == base.source.node);
        let column_count = self.columns.len().max(slot + 1);
        self.columns.resize_with(column_count, BlockArray::default);
        self.columns[slot].grow_to(handle as usize + 1);
        self.columns[slot][handle] = Some(base);
    }

    /// No handle from `handle_count` on may have a base.
    pub(super) fn shrink_to(&mut self, handle_count: usize) {
        for column in &mut self.columns {
            column.shrink_to(handle_count);
        }
    }

    pub(super) fn remove_bases(&mut self, handle: u32, is_removed: impl Fn(NodeId) -> bool) {
        for base in (self.columns.iter_mut()).filter_map(|column| column.get_mut(handle)) {
            base.take_if(|base| is_removed(base.source.node));
        }
    }
}
