//! The memory layout of a registration.

use std::time::Duration;

use walbroker_core::progress::{LeasePromise, Progress};
use walbroker_core::{Instant, LeaseEpoch, Lsn, NodeId, TenantId, Term};

use crate::rows::{Delta, Version};

/// Two peer replicas and one page server.
const INLINE_ROUTE_COUNT: usize = 3;
/// The resolution of report ages. A 32-bit count of these lasts 13 years.
const TICK: Duration = Duration::from_millis(100);

/// The session and the handle of each subscriber.
pub(super) type Routes = [(u16, u32); INLINE_ROUTE_COUNT];

pub(super) fn convert_to_tick(now: Instant) -> u32 {
    ((now - Instant::ZERO).as_millis() / TICK.as_millis()) as u32
}

/// The state of a handle, and where its subscribers are listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum EntryState {
    /// Never registered, removed or refused.
    #[default]
    Vacant,
    Subscriber,
    /// A publisher before its first full row.
    Unpublished,
    /// A publisher whose subscribers are all in the entry's routes.
    InlineRoutes,
    /// A publisher whose subscribers do not fit in the entry's routes.
    TopicRoutes,
}

/// All that routing a delta row reads and writes: one cache line.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(super) struct Entry {
    positions: [u64; 4],
    pub(super) sequence: u64,
    updated_tick: u32,
    pub(super) route_handles: [u32; INLINE_ROUTE_COUNT],
    /// The entry's own session marks an unused route.
    pub(super) route_sessions: [u16; INLINE_ROUTE_COUNT],
    /// Distinguishes the publishers of one timeline.
    pub(super) slot: u8,
    pub(super) state: EntryState,
}

/// The rest of a registration. Its options are flattened, which saves 8 bytes.
#[derive(Clone, Debug, Default)]
pub(super) struct EntryDetails {
    start_lsn: Lsn,
    pub(super) fork_lsn: Lsn,
    term: Term,
    lease_epoch: LeaseEpoch,
    lease_holder: NodeId,
    tenant: TenantId,
    pub(super) topic: u32,
    has_lease_holder: bool,
    has_tenant: bool,
    is_verified: bool,
    pub(super) has_no_consumer: bool,
}

const _: () = assert!(size_of::<Entry>() == 64 && size_of::<EntryDetails>() == 48);

impl EntryDetails {
    pub(super) fn new(topic: u32, tenant: Option<TenantId>) -> Self {
        Self {
            topic,
            tenant: tenant.unwrap_or_default(),
            has_tenant: tenant.is_some(),
            ..Self::default()
        }
    }

    pub(super) fn get_tenant(&self) -> Option<TenantId> {
        self.has_tenant.then_some(self.tenant)
    }

    /// Returns whether a reader that is restricted to `tenant` may see the report.
    pub(super) fn is_visible(&self, tenant: Option<TenantId>) -> bool {
        tenant.is_none_or(|tenant| self.has_tenant && self.tenant == tenant)
    }

    /// Returns whether this registration gets the reports of a publisher that is restricted to
    /// `tenant`. A replica checks only a reporter's id, which two tenants' consumers may share.
    pub(super) fn accepts_publisher(&self, tenant: Option<TenantId>) -> bool {
        tenant.is_none() || !self.has_tenant || self.is_visible(tenant)
    }
}

impl Entry {
    pub(super) fn has_value(&self) -> bool {
        matches!(
            self.state,
            EntryState::InlineRoutes | EntryState::TopicRoutes
        )
    }

    pub(super) fn set_routes(&mut self, routes: Option<Routes>) {
        self.state = routes.map_or(EntryState::TopicRoutes, |_| EntryState::InlineRoutes);
        let routes = routes.unwrap_or_default();
        self.route_sessions = routes.map(|(session, _)| session);
        self.route_handles = routes.map(|(_, handle)| handle);
    }

    pub(super) fn get_age(&self, now: Instant) -> Duration {
        TICK * convert_to_tick(now).saturating_sub(self.updated_tick)
    }

    /// Saturates exactly as [`Version::apply_delta`] does at the subscribers.
    #[inline]
    pub(super) fn apply_delta(&mut self, tick: u32, delta: &Delta) {
        for (position, increment) in self.positions.iter_mut().zip(delta.increments) {
            *position = position.saturating_add(increment.into());
        }
        self.sequence = self.sequence.saturating_add(delta.step.into());
        self.updated_tick = tick;
    }

    pub(super) fn set_version(&mut self, details: &mut EntryDetails, tick: u32, version: &Version) {
        self.positions = version.get_positions();
        self.sequence = version.sequence;
        self.updated_tick = tick;
        let progress = &version.progress;
        details.start_lsn = progress.start_lsn;
        details.term = progress.term;
        details.lease_epoch = progress.lease.epoch;
        details.lease_holder = progress.lease.holder.unwrap_or_default();
        details.has_lease_holder = progress.lease.holder.is_some();
        details.is_verified = progress.is_verified;
    }

    pub(super) fn get_version(&self, details: &EntryDetails) -> Version {
        let [flush_lsn, commit_lsn, uploaded_lsn, page_durable_lsn] = self.positions.map(Lsn);
        Version {
            sequence: self.sequence,
            progress: Progress {
                flush_lsn,
                commit_lsn,
                uploaded_lsn,
                page_durable_lsn,
                start_lsn: details.start_lsn,
                term: details.term,
                lease: LeasePromise {
                    epoch: details.lease_epoch,
                    holder: details.has_lease_holder.then_some(details.lease_holder),
                },
                is_verified: details.is_verified,
            },
        }
    }
}
