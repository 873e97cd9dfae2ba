//! Which session may send which request.
//!
//! Replicas believe their writer's elections, bytes and commits. A session that is restricted to a
//! tenant may therefore send those only if the operator trusts that tenant.

use std::collections::BTreeSet;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::protocol::{Candidacy, Refusal, RequestBody, RequestTag, SessionRole};
use walbroker_core::{FormatLevel, NodeId, TenantId, WriterKind};

use super::context::Context;
use super::replica::Replica;

/// The tenants that may run the replication protocol with their own certificates. By default, none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrustedTenants {
    Listed(BTreeSet<TenantId>),
    All,
}

impl Default for TrustedTenants {
    fn default() -> Self {
        Self::Listed(BTreeSet::new())
    }
}

impl TrustedTenants {
    fn contains(&self, tenant: TenantId) -> bool {
        match self {
            Self::Listed(tenants) => tenants.contains(&tenant),
            Self::All => true,
        }
    }
}

/// A tenant's session cannot distinguish another tenant's timeline from an unknown one.
pub(super) fn is_visible(spec: &TimelineSpec, role: SessionRole) -> bool {
    match role {
        SessionRole::Client { tenant } | SessionRole::Consumer { tenant, .. } => {
            tenant.is_none_or(|tenant| tenant == spec.tenant)
        }
        SessionRole::Peer { .. } => true,
    }
}

/// Returns whether `role` may write the timelines that it sees.
pub(super) fn is_trusted_writer(context: &Context, role: SessionRole) -> bool {
    matches!(role, SessionRole::Client { tenant } if tenant.is_none_or(|tenant| context.trusted_tenants.contains(tenant)))
}

pub(super) fn authorize_request(
    replica: &Replica,
    context: &mut Context,
    role: SessionRole,
    body: &RequestBody,
    is_permitted_consumer: impl Fn(NodeId) -> bool,
) -> Result<(), Refusal> {
    if !is_visible(&replica.spec, role) {
        return Err(Refusal::UnknownTimeline);
    }
    let unassigned_node = match (role, body) {
        // A seal is permanent, so it needs an administrator.
        (SessionRole::Client { tenant: Some(_) }, _) if is_seal_request(body) => {
            return Err(Refusal::PermissionDenied);
        }
        (
            SessionRole::Client {
                tenant: Some(tenant),
            },
            _,
        ) if matches!(body.get_tag(), RequestTag::Write(_))
            && !context.trusted_tenants.contains(tenant) =>
        {
            return Err(Refusal::UntrustedTenant(tenant));
        }
        // One other byte would end that log for good. Until `cluster upgrade`, a generic writer may be
        // `ingest` of version 0.5.0.
        (_, RequestBody::Vote(vote))
            if vote.candidacy == Candidacy::Open
                && vote.writer.get_kind() == WriterKind::Generic
                && replica.spec.is_postgres()
                && context.format_level >= FormatLevel::TAGGED =>
        {
            let cause = "the timeline holds PostgreSQL's WAL, which only `walbroker postgres ingest` of version 0.6.0 or later may write";
            return Err(Refusal::Malformed(cause.to_owned()));
        }
        // Any log node may coordinate the replacement of a dead one.
        (SessionRole::Peer { .. }, RequestBody::GetState) => None,
        (SessionRole::Peer { .. }, RequestBody::ReportLoss(_)) => None,
        (SessionRole::Peer { node, .. }, _) if !replica.spec.membership.contains(node) => {
            Some(node)
        }
        // A shard's previous owner ends its stream. The request affects only its own session.
        (SessionRole::Consumer { .. }, RequestBody::Unsubscribe(_)) => None,
        (SessionRole::Consumer { node, .. }, _)
            if replica.consumer_node != Some(node) && !is_permitted_consumer(node) =>
        {
            Some(node)
        }
        _ => None,
    };
    if let Some(node) = unassigned_node {
        context.needs_catalog = true;
        return Err(Refusal::Unavailable(format!(
            "its catalog does not assign the timeline to node {node}"
        )));
    }
    Ok(())
}

/// Any page server may follow a shard. It could assign itself that shard anyway, and a check of the
/// named follower would race with every shard move.
pub(super) fn is_follower_request(replica: &Replica, body: &RequestBody) -> bool {
    match body {
        RequestBody::Subscribe(subscribe) => replica.is_follower_epoch(subscribe.epoch),
        // Past and inherited pages need the bytes of the incomplete segment.
        RequestBody::Recover(_) | RequestBody::Read(_) | RequestBody::GetState => {
            matches!(replica.spec.consumer, ConsumerSpec::Shard(_))
        }
        _ => false,
    }
}

fn is_seal_request(body: &RequestBody) -> bool {
    let (candidacy, term) = match body {
        RequestBody::Vote(vote) => (vote.candidacy, vote.term),
        RequestBody::Elected(elected) => (elected.candidacy, elected.history.get_term()),
        _ => return false,
    };
    candidacy == Candidacy::TailRecovery && term.is_sealed()
}
