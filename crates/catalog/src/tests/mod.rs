mod changes;
mod confirmations;
mod late_changes;
mod placement;
mod scopes;
mod sharing;

use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;

use super::testing::*;
use super::*;
