//! Tests of the whole store against an in-memory model.

mod concurrency;
mod copies;
mod corruption;
mod crashes;
mod decoders;
mod erasure;
mod fixture;
mod gaps;
mod level_1;
mod manifests;
mod memory_file_system;
mod model;
mod pacing;
mod space;
mod trusted_reboots;
mod unreadable_blocks;
mod verification;

use walbroker_core::FormatLevel;

/// That of a new [`fixture::Fixture`].
const FORMAT_LEVEL: FormatLevel = FormatLevel::LATEST;
