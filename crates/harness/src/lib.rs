//! Local cluster, load generator, fault injection and history checker.

pub mod broker_bench;

pub mod cluster;

pub mod faults;

pub mod store_service;

pub mod postgres;
