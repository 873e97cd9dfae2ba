//! Page records, and the decisions of a page server.

mod applied_log;
mod record;

pub use applied_log::{AppliedLogDecoder, AppliedLogEncoder, AppliedLogError, AppliedRange};
pub use record::{MAX_RECORD_BYTES, RECORD_OVERHEAD_BYTES, Record, RecordDecoder, RecordError};

/// The size of a page in bytes. A page that no record has changed is all zeros.
pub const PAGE_SIZE: usize = 8192;

#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
