//! The wire protocol of walbroker: gRPC messages, their conversions, and the [`Transport`].

// Frames, queues and handshakes have both ends in one module.
#![cfg_attr(not(feature = "server"), allow(dead_code, unreachable_pub))]

pub mod broker;

pub mod catalog;

mod common;

pub mod gateway;

mod health;

pub mod log;

pub mod retention;

mod transport;

pub use transport::*;

/// The code generated from `proto/walbroker/v1`.
#[allow(clippy::all)]
pub mod v1 {
    tonic::include_proto!("walbroker.v1");
}
