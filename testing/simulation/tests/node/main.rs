//! Log nodes and writers that a test drives step by step, with disks of a chosen speed.

mod announcements;
mod fencing;
mod fixture;
mod fleet;
mod overload;
mod pauses;
mod slow_disk;
mod slow_nodes;
mod slow_store;
