//! Tests of the page server on clusters of real processes.

mod page_server;
pub mod support;
