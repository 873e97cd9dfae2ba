//! Tests of the catalog service, and of copied and restored stores, on clusters of real processes.

pub mod catalog_service;
mod store_history;
pub mod support;
