//! What the clients of page servers need: the format of page records, and the decisions of a read.

mod hedging;
mod read_positions;
mod record;

pub use hedging::ReadHedging;
pub use read_positions::ReadPositions;
pub use record::{MAX_RECORD_BYTES, RECORD_OVERHEAD_BYTES, Record, RecordDecoder, RecordError};

/// The size of a page in bytes. A page that no record has changed is all zeros.
pub const PAGE_SIZE: usize = 8192;
