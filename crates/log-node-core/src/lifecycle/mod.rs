//! Start-up, stored metadata, and the creation, hibernation and deletion of replicas.

pub(crate) mod catalog;
pub(crate) mod deletions;
pub(crate) mod hibernating_replica;
pub(crate) mod hibernation;
pub(crate) mod metadata;
pub(crate) mod recovery;
pub(crate) mod removed_disk;
mod replicas;
pub(crate) mod stored_history;
