#![no_main]

#[path = "../../crates/core/tests/inputs/broker.rs"]
mod driver;
#[path = "../../crates/core/tests/inputs/values.rs"]
mod values;

libfuzzer_sys::fuzz_target!(|data: &[u8]| driver::run_inputs(data));
