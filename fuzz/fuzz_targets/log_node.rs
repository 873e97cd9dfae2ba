#![no_main]

#[path = "../../testing/simulation/tests/inputs/log_node.rs"]
mod driver;
#[path = "../../testing/simulation/tests/inputs/values.rs"]
mod values;

libfuzzer_sys::fuzz_target!(|data: &[u8]| driver::run_inputs(data));
