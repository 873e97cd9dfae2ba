//! Tests of the upgrade from the previous release. They need its binary, which `.ci/run test_upgrade` builds.

pub mod support;
mod upgrade;
