//! The pages of a simulated timeline, and the records that change them.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use rand::{Rng, RngExt};
use walbroker_page_core::{PAGE_SIZE, RECORD_OVERHEAD_BYTES, Record, apply_delta};

pub(crate) const PAGE_COUNT: u32 = 2;
/// Small, so that records overlap and their order matters.
const MAX_OFFSET: u16 = 2000;

/// Returns a random update of `byte_count` bytes, or of the smallest size that changes a page.
pub(crate) fn draw_record(rng: &mut impl Rng, byte_count: usize) -> Vec<u8> {
    let mut data = vec![0; byte_count.saturating_sub(RECORD_OVERHEAD_BYTES).max(1)];
    rng.fill(&mut data[..]);
    let record = Record::Update {
        page_number: rng.random_range(0..PAGE_COUNT),
        offset: rng.random_range(0..=MAX_OFFSET),
        data: &data,
    };
    let mut output = Vec::new();
    record.encode_into(&mut output).expect("the update fits");
    output
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Pages(BTreeMap<u32, Rc<[u8; PAGE_SIZE]>>);

impl Pages {
    pub(crate) fn get_page_mut(&mut self, page_number: u32) -> &mut [u8; PAGE_SIZE] {
        Rc::make_mut((self.0.entry(page_number)).or_insert_with(|| Rc::new([0; PAGE_SIZE])))
    }

    pub(crate) fn apply_delta(&mut self, page_number: u32, delta: &[u8]) {
        if !delta.is_empty() {
            apply_delta(delta, self.get_page_mut(page_number));
        }
    }
}

impl fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys()).finish()
    }
}
