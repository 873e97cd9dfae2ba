//! Repeats the tests with the manifest that a node writes until `cluster upgrade`.

#![expect(
    clippy::duplicate_mod,
    reason = "each copy takes `FORMAT_LEVEL` from its parent"
)]

#[path = "concurrency.rs"]
mod concurrency;
#[path = "corruption.rs"]
mod corruption;
#[path = "crashes.rs"]
mod crashes;
#[path = "erasure.rs"]
mod erasure;
#[path = "fixture.rs"]
mod fixture;
#[path = "space.rs"]
mod space;

use walbroker_core::FormatLevel;

use super::{memory_file_system, model};

const FORMAT_LEVEL: FormatLevel = FormatLevel::POSITIONAL;
