//! Tests of `walbroker-remote-store` against a directory, the local S3 service and, if
//! `WALBROKER_TEST_S3_ENDPOINT` is set, an external S3 service.

mod catalog;
mod chain_end;
mod compression;
mod corrupt_responses;
mod faults;
mod fixture;
mod garbage;
mod history;
mod identity;
mod large_archive;
mod objects;
mod partials;
mod pruning;
mod recovery_order;
mod snapshots;
mod validation;
