//! Seeded random inputs for the state machines that serve the network. The targets in `fuzz/` run
//! the same drivers under libFuzzer.

mod broker;
mod log_node;
mod values;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_input_panics_a_log_node_or_violates_the_storage_contract(data in vec(any::<u8>(), 0..4000)) {
        log_node::run_inputs(&data);
    }

    #[test]
    fn no_input_panics_a_broker_or_its_client(data in vec(any::<u8>(), 0..2000)) {
        broker::run_inputs(&data);
    }
}

/// A minimized libFuzzer input: a peer has trimmed to the highest LSNs, and sends bytes there.
#[test]
fn fetched_bytes_beyond_the_highest_lsn_are_not_written() {
    log_node::run_inputs(&[
        33, 252, 222, 222, 222, 222, 222, 222, 222, 222, 222, 0, 245, 255, 107, 45, 49, 1, 154,
        154, 0, 0, 251, 245, 255, 161, 154, 154, 154, 154, 245, 255, 161, 154, 154, 154, 154,
    ]);
}
