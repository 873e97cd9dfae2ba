//! A few dozen timelines with consecutive ids, packed into one immutable allocation.

use std::sync::Arc;

use walbroker_core::prefetch::prefetch_object;
use walbroker_core::{
    ConsumerSpec, Lsn, Membership, MembershipVersion, NodeId, Replacement, ShardId, TenantId,
    TimelineId,
};

use crate::TimelineSpec;

const ID_BYTES: usize = 16;

const TENANT: usize = 0;
const SEGMENT_SHIFT: usize = 1;
const START_SEGMENT: usize = 2;
const MEMBERSHIP_VERSION: usize = 3;
const MEMBERS: [usize; 3] = [4, 5, 6];
const FIRST_UPLOADER: usize = 7;
const CONSUMER: usize = 8;
/// Both are one above the node id during a move, and otherwise zero.
const LEAVING: usize = 9;
const JOINING: usize = 10;
const COLUMN_COUNT: usize = 11;

type Values = [u64; COLUMN_COUNT];

fn encode_consumer(consumer: ConsumerSpec) -> u64 {
    match consumer {
        ConsumerSpec::Shard(shard) => u64::from(shard.0) << 1,
        // `ConsumerSpec::NONE` wraps to the lowest value.
        ConsumerSpec::External(node) => u64::from(node.0.wrapping_add(1)) << 1 | 1,
    }
}

fn encode_values(spec: &TimelineSpec) -> Values {
    let shift = spec.segment_size.to_bytes().trailing_zeros();
    let membership = spec.membership;
    let [first, second, third] = membership.members.map(|node| node.0.into());
    let [leaving, joining] = membership.replacement.map_or([0; 2], |replacement| {
        [replacement.leaving, replacement.joining].map(|node| u64::from(node.0) + 1)
    });
    [
        spec.tenant.0.into(),
        shift.into(),
        spec.start_lsn.0.rotate_right(shift),
        membership.version.0.into(),
        first,
        second,
        third,
        spec.first_uploader.0.into(),
        encode_consumer(spec.consumer),
        leaving,
        joining,
    ]
}

/// The offset of each column in a row, and then that of the id. A column is as wide as its largest
/// value in the leaf. The id comes last, so that 8 bytes can be loaded from any column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Layout([u8; COLUMN_COUNT + 1]);

impl Layout {
    fn from_specs(specs: &[TimelineSpec]) -> Self {
        let mut unions = Values::default();
        for values in specs.iter().map(encode_values) {
            unions = std::array::from_fn(|column| unions[column] | values[column]);
        }
        let mut offsets = [0; COLUMN_COUNT + 1];
        for (column, union) in unions.into_iter().enumerate() {
            offsets[column + 1] = offsets[column] + count_bytes(union);
        }
        Self(offsets)
    }

    fn get_width(&self, column: usize) -> u8 {
        self.0[column + 1] - self.0[column]
    }

    fn get_row_bytes(&self) -> usize {
        usize::from(self.0[COLUMN_COUNT]) + ID_BYTES
    }

    fn can_hold(&self, values: &Values) -> bool {
        (0..COLUMN_COUNT).all(|column| count_bytes(values[column]) <= self.get_width(column))
    }

    /// Each store overwrites the excess zeros of the previous one.
    fn write_row(&self, id: TimelineId, values: &Values, row: &mut [u8]) {
        for (&offset, value) in self.0.iter().zip(values) {
            row[offset.into()..][..8].copy_from_slice(&value.to_le_bytes());
        }
        row[self.0[COLUMN_COUNT].into()..].copy_from_slice(&u128::from(id).to_le_bytes());
    }
}

fn count_bytes(value: u64) -> u8 {
    (u64::BITS - value.leading_zeros()).div_ceil(8) as u8
}

/// One timeline, whose fields are decoded on access.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    layout: &'a Layout,
    bytes: &'a [u8],
}

impl Row<'_> {
    #[inline]
    fn get_value(self, column: usize) -> u64 {
        let word = self.bytes[self.layout.0[column].into()..].first_chunk();
        let excess_bits = u64::MAX.unbounded_shl(8 * u32::from(self.layout.get_width(column)));
        u64::from_le_bytes(*word.expect("the id follows")) & !excess_bits
    }

    #[inline]
    pub(crate) fn get_id(self) -> TimelineId {
        u128::from_le_bytes(*self.bytes.last_chunk().expect("a row has an id")).into()
    }

    #[inline]
    pub(crate) fn get_tenant(self) -> TenantId {
        TenantId(self.get_value(TENANT) as u32)
    }

    #[inline]
    pub(crate) fn get_consumer(self) -> ConsumerSpec {
        let value = self.get_value(CONSUMER);
        let id = (value >> 1) as u32;
        match value & 1 {
            0 => ConsumerSpec::Shard(ShardId(id)),
            _ => ConsumerSpec::External(NodeId(id.wrapping_sub(1))),
        }
    }

    /// Returns whether `node` is a member or the joining node.
    #[inline]
    pub(crate) fn has_replica(self, node: NodeId) -> bool {
        let id = u64::from(node.0);
        MEMBERS.iter().any(|&column| self.get_value(column) == id)
            || self.get_value(JOINING) == id + 1
    }

    #[inline]
    pub(crate) fn get_members(self) -> [NodeId; 3] {
        MEMBERS.map(|column| NodeId(self.get_value(column) as u32))
    }

    #[inline]
    pub(crate) fn to_spec(self) -> TimelineSpec {
        let get_moving_node = |column| Some(NodeId(self.get_value(column).checked_sub(1)? as u32));
        let shift = self.get_value(SEGMENT_SHIFT) as u32;
        TimelineSpec {
            id: self.get_id(),
            tenant: self.get_tenant(),
            segment_size: (1 << shift).try_into().expect("the size was valid"),
            start_lsn: Lsn(self.get_value(START_SEGMENT).rotate_left(shift)),
            membership: Membership {
                version: MembershipVersion(self.get_value(MEMBERSHIP_VERSION) as u32),
                members: self.get_members(),
                replacement: get_moving_node(LEAVING)
                    .zip(get_moving_node(JOINING))
                    .map(|(leaving, joining)| Replacement { leaving, joining }),
            },
            first_uploader: NodeId(self.get_value(FIRST_UPLOADER) as u32),
            consumer: self.get_consumer(),
        }
    }
}

impl PartialEq for Row<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        if self.layout == other.layout {
            self.bytes == other.bytes
        } else {
            self.to_spec() == other.to_spec()
        }
    }
}

/// Rows in id order. It is never empty.
#[derive(Clone, Debug)]
pub(super) struct Leaf {
    layout: Layout,
    row_count: u16,
    rows: Arc<[u8]>,
}

/// Compares identities, so that the difference of two versions reads only the copied leaves.
impl PartialEq for Leaf {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.rows, &other.rows)
    }
}

impl Leaf {
    /// `specs` has ascending ids.
    pub(super) fn from_specs(specs: &[TimelineSpec]) -> Self {
        let layout = Layout::from_specs(specs);
        Self::build(layout, specs.len(), |rows| {
            for (spec, row) in specs.iter().zip(rows.chunks_mut(layout.get_row_bytes())) {
                layout.write_row(spec.id, &encode_values(spec), row);
            }
        })
    }

    fn build(layout: Layout, row_count: usize, write_rows: impl FnOnce(&mut [u8])) -> Self {
        let mut rows = Arc::from_iter(std::iter::repeat_n(0, row_count * layout.get_row_bytes()));
        write_rows(Arc::get_mut(&mut rows).expect("the allocation is new"));
        Self {
            layout,
            row_count: row_count as u16,
            rows,
        }
    }

    pub(super) fn get_row_count(&self) -> usize {
        self.row_count.into()
    }

    pub(super) fn get_row(&self, index: usize) -> Row<'_> {
        let (layout, row_bytes) = (&self.layout, self.layout.get_row_bytes());
        let bytes = &self.rows[index * row_bytes..][..row_bytes];
        Row { layout, bytes }
    }

    #[inline]
    pub(super) fn iter_rows(&self) -> impl Iterator<Item = Row<'_>> {
        let layout = &self.layout;
        (self.rows.chunks_exact(layout.get_row_bytes())).map(move |bytes| Row { layout, bytes })
    }

    /// Returns the index of `id`, or else the index at which it belongs.
    pub(super) fn find_index(&self, id: TimelineId) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.get_row_count());
        while low < high {
            let middle = low.midpoint(high);
            match self.get_row(middle).get_id().cmp(&id) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// Returns a copy with `spec` instead of the rows of `range`. It must leave a row.
    pub(super) fn splice_rows(
        &self,
        range: std::ops::Range<usize>,
        spec: Option<&TimelineSpec>,
    ) -> Self {
        let new_row = spec.map(|spec| (spec.id, encode_values(spec)));
        let layout = self.layout;
        if new_row.is_some_and(|(_, values)| !layout.can_hold(&values)) {
            let mut specs = self.to_specs();
            specs.splice(range, spec.copied());
            return Self::from_specs(&specs);
        }
        let row_count = self.get_row_count() - range.len() + usize::from(spec.is_some());
        let row_bytes = layout.get_row_bytes();
        let prefix = &self.rows[..range.start * row_bytes];
        let suffix = &self.rows[range.end * row_bytes..];
        Self::build(layout, row_count, |rows| {
            let (start, rest) = rows.split_at_mut(prefix.len());
            let (row, end) = rest.split_at_mut(rest.len() - suffix.len());
            start.copy_from_slice(prefix);
            end.copy_from_slice(suffix);
            if let Some((id, values)) = new_row {
                layout.write_row(id, &values, row);
            }
        })
    }

    /// Returns a copy with `specs`, each at its result of [`Self::find_index`]. Returns `None` if one
    /// needs wider columns, or if that would exceed `max_row_count`.
    pub(super) fn merge_rows(
        &self,
        specs: &[TimelineSpec],
        indexes: &[Result<usize, usize>],
        max_row_count: usize,
    ) -> Option<Self> {
        let (layout, row_bytes) = (self.layout, self.layout.get_row_bytes());
        let row_count = self.get_row_count() + indexes.iter().filter(|it| it.is_err()).count();
        let has_space = |spec| layout.can_hold(&encode_values(spec));
        (row_count <= max_row_count && specs.iter().all(has_space)).then(|| {
            Self::build(layout, row_count, |mut rows| {
                let mut offset = 0;
                for (spec, &index) in specs.iter().zip(indexes) {
                    let (Ok(end) | Err(end)) = index;
                    let kept_rows = &self.rows[offset..end * row_bytes];
                    let (start, rest) = rows.split_at_mut(kept_rows.len());
                    start.copy_from_slice(kept_rows);
                    let row;
                    (row, rows) = rest.split_at_mut(row_bytes);
                    layout.write_row(spec.id, &encode_values(spec), row);
                    offset = (end + usize::from(index.is_ok())) * row_bytes;
                }
                rows.copy_from_slice(&self.rows[offset..]);
            })
        })
    }

    /// Returns the rows of both leaves without those that they share at the start and at the end.
    pub(super) fn find_changed_rows(&self, other: &Self) -> [std::ops::Range<usize>; 2] {
        let row_bytes = self.layout.get_row_bytes();
        let count = self.get_row_count().min(other.get_row_count());
        let count = count * usize::from(self.layout == other.layout);
        // A few long comparisons are faster than one for each row.
        let find_count = |max_count, is_equal: &dyn Fn(usize, usize) -> bool| {
            let (mut low, mut high): (usize, usize) = (0, max_count);
            while low < high {
                let middle = low.midpoint(high) + 1;
                match is_equal(low * row_bytes, middle * row_bytes) {
                    true => low = middle,
                    false => high = middle - 1,
                }
            }
            low
        };
        let prefix_count = find_count(count, &|start, end| {
            self.rows[start..end] == other.rows[start..end]
        });
        let suffix_count = find_count(count - prefix_count, &|start, end| {
            let [own, others] = [&self.rows, &other.rows];
            own[own.len() - end..own.len() - start]
                == others[others.len() - end..others.len() - start]
        });
        [self, other].map(|leaf| prefix_count..leaf.get_row_count() - suffix_count)
    }

    pub(super) fn prefetch_rows(&self) {
        prefetch_object(&*self.rows);
    }

    pub(super) fn to_specs(&self) -> Vec<TimelineSpec> {
        self.iter_rows().map(Row::to_spec).collect()
    }
}
