//! Tests of `walbroker postgres` on clusters of real processes.

mod postgres;
pub mod support;
