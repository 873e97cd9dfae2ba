//! Tests of the whole store against an in-memory model.

mod concurrency;
mod copies;
mod corruption;
mod crashes;
mod decoders;
mod erasure;
mod fixture;
mod manifests;
mod memory_file_system;
mod model;
mod space;
mod unreadable_blocks;
mod verification;
