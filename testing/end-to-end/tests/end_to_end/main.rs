//! Tests of the `walbroker` binary on clusters of real processes. An area with many tests has its
//! own target, whose root is `AREA_main.rs`.
//!
//! The clusters use the directory store. If `WALBROKER_TEST_S3_ENDPOINT` is set, they use the bucket
//! `walbroker-test` there, with `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`.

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
mod format_levels;
mod gateway;
mod guide;
pub mod guide_code;
mod health;
mod hibernation;
mod issue_list;
mod log_bench;
mod log_client;
mod main_job;
mod memory;
mod name_service;
mod node_identity;
mod partial_links;
mod recovery;
mod repair;
mod security;
mod signals;
mod storage_faults;
pub mod support;
mod tenants;
