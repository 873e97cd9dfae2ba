//! An array that grows without moving its elements.

use std::ops::{Index, IndexMut};

const BLOCK_LENGTH: usize = 128;

/// When a fleet registers at once, doubling vectors would copy every entry and leave as much memory
/// in freed fragments as in use.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockArray<T> {
    blocks: Vec<Box<[T; BLOCK_LENGTH]>>,
}

impl<T: Default> BlockArray<T> {
    /// Makes at least `length` elements addressable.
    pub(super) fn grow_to(&mut self, length: usize) {
        while self.blocks.len() * BLOCK_LENGTH < length {
            self.blocks
                .push(Box::new(std::array::from_fn(|_| T::default())));
        }
    }

    /// Frees the blocks that have no element below `length`.
    pub(super) fn shrink_to(&mut self, length: usize) {
        self.blocks.truncate(length.div_ceil(BLOCK_LENGTH));
    }

    pub(super) fn get(&self, index: u32) -> Option<&T> {
        let index = index as usize;
        Some(&self.blocks.get(index / BLOCK_LENGTH)?[index % BLOCK_LENGTH])
    }

    pub(super) fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        let index = index as usize;
        Some(&mut self.blocks.get_mut(index / BLOCK_LENGTH)?[index % BLOCK_LENGTH])
    }
}

impl<T: Default> Index<u32> for BlockArray<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        self.get(index).expect("index is below the grown length")
    }
}

impl<T: Default> IndexMut<u32> for BlockArray<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.get_mut(index)
            .expect("index is below the grown length")
    }
}
