//! Tests of the `walbroker` binary on clusters of real processes.
//!
//! The clusters use the directory store. If `WALBROKER_TEST_S3_ENDPOINT` is set, they use the bucket
//! `walbroker-test` there, with `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`.

pub mod catalog_service;
mod page_server;

mod bad_input;
mod broker_bench;
mod client_commands;
mod cluster_up;
mod compatibility;
mod concurrent_seals;
mod declared_loss;
mod deletion;
mod demo;
mod deployment;
mod environment;
mod fleet_changes;
mod foreign_reports;
mod guide;
pub mod guide_code;
mod health;
mod issue_list;
mod log_bench;
mod main_job;
mod memory;
mod node_identity;
mod recovery;
mod repair;
mod scenarios;
mod signals;
mod storage_faults;
mod store_history;
pub mod support;

mod log_client;
mod postgres;
mod security;
