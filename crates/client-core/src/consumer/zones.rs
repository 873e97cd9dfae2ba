//! Streams of which a member is in the consumer's own rack, or zone.
//!
//! That member is always a primary, and the standby beside it sends only notices. No byte then
//! crosses between zones, and the loss of another zone changes no primary. If the local source is late,
//! the standby resends the overdue bytes under its lease. It becomes a primary only if the local one is
//! suspected or starves the stream, and a standby again once that delivers first.

use walbroker_core::NodeId;

use super::context::Context;
use super::lease::Role;
use super::stream::Stream;
use super::{ChangeReason, Consumer};

impl Consumer {
    /// Sets the log nodes in the consumer's own rack, from which it prefers to stream. No log node may
    /// have version 0.5.0, which cannot resend.
    pub fn set_local_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.context.nodes.set_local_nodes(nodes);
        self.context.needs_sweep = true;
    }
}

impl Stream {
    /// Returns whether a local member that responds has a lease or a request.
    pub(super) fn has_local_source(&self, context: &Context) -> bool {
        let requests = self.iter_requests().map(|request| &request.lease);
        self.iter_leases().chain(requests).any(|lease| {
            let node = context.nodes.get_node(lease.node);
            node.is_local && node.is_responsive()
        })
    }

    /// Takes the next step towards a local primary beside a standby without copies. Returns whether
    /// there is one to take. The stream has two leases.
    pub(super) fn restore_local_source(&mut self, context: &mut Context) -> bool {
        let (node, slot, reason) = if self.has_local_source(context) {
            let mut leases = self.iter_leases().enumerate();
            let Some((slot, lease)) = leases.find(|(_, lease)| lease.is_copying_standby) else {
                return false;
            };
            (lease.node, slot, ChangeReason::Role)
        } else {
            let mut members = self.members.iter();
            let Some(member) = members.find(|member| {
                context.nodes.get_node(member.node).is_local && self.is_available(context, member)
            }) else {
                return false;
            };
            let slot = self
                .iter_leases()
                .position(|lease| lease.role == Role::Standby);
            (member.node, slot.unwrap_or_default(), ChangeReason::Balance)
        };
        context.needs_sweep = true;
        if self.may_move_source(context, node) {
            self.send_request(context, node, slot, Role::Standby, reason);
        }
        true
    }
}
