//! Load generator, fault injection and history checker.

pub mod broker_bench;
pub mod checker;
pub mod faults;
pub mod history;
pub mod load;
pub mod log_bench;
pub mod page_bench;
pub mod polling;
pub mod postgres;
pub mod postgres_host;
pub mod report;
pub mod runner;
pub mod scenario;
pub mod session_bench;
pub mod store_service;
