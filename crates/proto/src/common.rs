//! Conversions for `common.proto`.

use walbroker_core::progress::NodeLoad;
use walbroker_core::{ClusterId, TimelineId};

use crate::v1;

/// Implements `From` in both directions between two structs with identical fields.
macro_rules! convert_fields {
    ($core:ty, $wire:ty, $($field:ident),*) => {
        impl From<$core> for $wire {
            fn from(value: $core) -> Self {
                Self { $($field: value.$field),* }
            }
        }

        impl From<$wire> for $core {
            fn from(value: $wire) -> Self {
                Self { $($field: value.$field),* }
            }
        }
    };
}

convert_fields!(TimelineId, v1::Id, high, low);
convert_fields!(ClusterId, v1::Id, high, low);
convert_fields!(
    NodeLoad,
    v1::NodeLoad,
    timeline_count,
    stream_count,
    unverified_count,
    alarm_count,
    disk_used_bytes,
    disk_budget_bytes
);
