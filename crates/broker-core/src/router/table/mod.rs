//! Who is registered for which timeline, and each publisher's latest report.
//!
//! A report is stored with its publisher's session, at the index of its handle, together with a
//! copy of its routes. Routing therefore needs no hash lookup, and reads a timeline's topic only
//! if it has more subscribers than the copy holds.

mod entry;
mod routing;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::progress::NodeRole;
use walbroker_core::{ClusterId, Instant, Lsn, TenantId, TimelineId};

use self::entry::{Entry, EntryDetails, EntryState, Routes};
use super::SessionError;
use super::outbox::Outboxes;
use crate::blocks::BlockArray;
use crate::rows::{MAX_PUBLISHER_COUNT, Source, Version};
use crate::{Participant, Registration};

/// The number of handles whose topics and reports fit in the L1 cache.
const PREFETCH_COUNT: u32 = 64;

/// A registration, as its timeline lists it.
#[derive(Clone, Copy, Debug)]
struct Member {
    handle: u32,
    session: u16,
    /// `None` for a member that only subscribes.
    slot: Option<u8>,
}

/// A timeline of one cluster with at least one registration.
#[derive(Clone, Debug)]
pub(super) struct Topic {
    pub(super) timeline: TimelineId,
    /// At most one per session. Publishers come first.
    members: SmallVec<[Member; 4]>,
}

impl Topic {
    pub(super) fn find_handle(&self, session: u16) -> Option<u32> {
        let member = (self.members.iter()).find(|member| member.session == session)?;
        Some(member.handle)
    }

    fn iter_publishers(&self) -> impl Iterator<Item = (&Member, u8)> {
        (self.members.iter()).map_while(|member| Some((member, member.slot?)))
    }

    /// Returns whether `session` is restricted to another tenant than the replicas have registered.
    /// Only that tenant sees its reports. A refusal would tell it that the timeline exists.
    fn is_foreign(&self, tables: &[HandleTable], session: u16) -> bool {
        let tenant = tables[usize::from(session)].tenant;
        tenant.is_some()
            && self.iter_publishers().any(|(member, _)| {
                let table = &tables[usize::from(member.session)];
                table.tenant.is_none() && !table.details[member.handle].accepts_publisher(tenant)
            })
    }

    fn get_slot_mask(&self) -> u16 {
        (self.iter_publishers()).fold(0, |mask, (_, slot)| mask | 1 << slot)
    }
}

/// The registrations of one session.
#[derive(Clone, Debug, Default)]
struct HandleTable {
    cluster: ClusterId,
    source: Option<Source>,
    /// The tenant to which the session is restricted.
    tenant: Option<TenantId>,
    /// Indexed by handle.
    entries: BlockArray<Entry>,
    /// Indexed by handle.
    details: BlockArray<EntryDetails>,
    /// One more than the highest handle that was ever registered.
    handle_count: usize,
    counts: EntryCounts,
}

/// How many of a session's entries are in use.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct EntryCounts {
    pub(super) registration_count: u32,
    pub(super) report_count: u32,
}

/// A publisher's latest report.
pub(super) struct StoredReport<'a> {
    pub(super) session: u16,
    pub(super) source: &'a Source,
    entry: &'a Entry,
    details: &'a EntryDetails,
}

impl<'a> StoredReport<'a> {
    /// Returns the report of `member`, if it has one that is visible to `tenant`.
    fn from_member(
        tables: &'a [HandleTable],
        member: &Member,
        tenant: Option<TenantId>,
    ) -> Option<Self> {
        let table = &tables[usize::from(member.session)];
        let report = Self {
            session: member.session,
            source: table.source.as_ref()?,
            entry: &table.entries[member.handle],
            details: &table.details[member.handle],
        };
        (report.entry.has_value() && report.details.is_visible(tenant)).then_some(report)
    }

    pub(super) fn get_version(&self) -> Version {
        self.entry.get_version(self.details)
    }

    /// Returns the timeline's tenant, which only a replica's report proves.
    pub(super) fn get_tenant(&self) -> Option<TenantId> {
        let tenant = self.details.get_tenant();
        tenant.filter(|_| self.source.role == NodeRole::LogNode)
    }

    pub(super) fn has_no_consumer(&self) -> bool {
        self.details.has_no_consumer && self.source.role == NodeRole::LogNode
    }

    pub(super) fn get_fork_lsn(&self) -> Lsn {
        match self.source.role {
            NodeRole::LogNode => self.details.fork_lsn,
            NodeRole::PageServer => Lsn(0),
        }
    }

    pub(super) fn get_age(&self, now: Instant) -> std::time::Duration {
        self.entry.get_age(now)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct RoutingTable {
    /// Indexed by session.
    tables: Vec<HandleTable>,
    topics: Slab<Topic>,
    topic_indexes: BTreeMap<ClusterId, FxHashMap<TimelineId, u32>>,
    pub(super) outboxes: Outboxes,
}

impl RoutingTable {
    pub(super) fn add_session(
        &mut self,
        session: u16,
        participant: &Participant,
        tenant: Option<TenantId>,
    ) {
        let session_count = self.tables.len().max(usize::from(session) + 1);
        self.tables.resize_with(session_count, HandleTable::default);
        self.tables[usize::from(session)] = HandleTable {
            cluster: participant.cluster,
            source: participant.reporter.as_ref().map(|reporter| Source {
                node: reporter.node,
                role: reporter.role,
                incarnation: reporter.incarnation,
            }),
            tenant,
            ..HandleTable::default()
        };
        self.outboxes.reset_session(session);
    }

    pub(super) fn remove_session(&mut self, session: u16) {
        for handle in 0..self.get_handle_count(session) as u32 {
            if handle.is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_handles(session, handle..handle + PREFETCH_COUNT);
            }
            self.remove_registration(session, handle);
        }
        self.tables[usize::from(session)] = HandleTable::default();
        self.outboxes.reset_session(session);
    }

    pub(super) fn get_handle_count(&self, session: u16) -> usize {
        self.tables[usize::from(session)].handle_count
    }

    pub(super) fn get_entry_counts(&self, session: u16) -> EntryCounts {
        self.tables[usize::from(session)].counts
    }

    pub(super) fn get_sequence(&self, session: u16, handle: u32) -> Option<u64> {
        let entry = &self.tables[usize::from(session)].entries[handle];
        entry.has_value().then_some(entry.sequence)
    }

    pub(super) fn grow_handles(&mut self, session: u16, handle_count: usize) {
        let table = &mut self.tables[usize::from(session)];
        table.handle_count = handle_count;
        table.entries.grow_to(handle_count);
        table.details.grow_to(handle_count);
        self.outboxes.get_mut(session).grow_handles(handle_count);
    }

    /// Loads what adding `registrations` and building their snapshots will read.
    pub(super) fn prefetch_registrations(
        &self,
        cluster: ClusterId,
        registrations: &[Registration],
    ) {
        let Some(topic_indexes) = self.topic_indexes.get(&cluster) else {
            return;
        };
        let indexes: Vec<_> = (registrations.iter())
            .filter_map(|registration| topic_indexes.get(&registration.timeline))
            .collect();
        self.prefetch_reports(indexes.iter().map(|index| &self.topics[**index as usize]));
    }

    /// Loads the stored reports of `topics`.
    pub(super) fn prefetch_reports<'a>(&self, topics: impl Iterator<Item = &'a Topic> + Clone) {
        topics.clone().for_each(prefetch_object);
        // The number of publishers is unpredictable, so this pass only computes the addresses.
        let reports = Vec::from_iter(topics.flat_map(Topic::iter_publishers).map(|(member, _)| {
            let table = &self.tables[usize::from(member.session)];
            (&table.entries[member.handle], &table.details[member.handle])
        }));
        for (entry, details) in reports {
            prefetch_object(entry);
            prefetch_object(details);
        }
    }

    /// Adds a registration, whose handle is below [`Self::get_handle_count`], and queues its
    /// snapshot. After an error the handle is vacant.
    pub(super) fn add_registration(
        &mut self,
        session: u16,
        registration: &Registration,
    ) -> Result<(), SessionError> {
        let handle = registration.handle;
        self.remove_registration(session, handle);
        let mut topic_index = self.find_or_insert_topic(session, registration.timeline);
        if let Some(old_handle) = self.topics[topic_index as usize].find_handle(session) {
            self.remove_registration(session, old_handle);
            topic_index = self.find_or_insert_topic(session, registration.timeline);
        }
        if registration.is_publisher {
            self.evict_foreign_publisher(topic_index, session, registration.tenant);
        }
        let topic = &mut self.topics[topic_index as usize];
        let slot_mask = topic.get_slot_mask();
        let slot = (registration.is_publisher).then_some(slot_mask.trailing_ones() as u8);
        if slot == Some(MAX_PUBLISHER_COUNT as u8) {
            return Err(SessionError::TooManyPublishers(registration.timeline));
        }
        let (member_index, state) = match slot {
            Some(_) => (slot_mask.count_ones() as usize, EntryState::Unpublished),
            None => (topic.members.len(), EntryState::Subscriber),
        };
        let member = Member {
            handle,
            session,
            slot,
        };
        topic.members.insert(member_index, member);
        let table = &mut self.tables[usize::from(session)];
        let entry = &mut table.entries[handle];
        (entry.state, entry.slot) = (state, slot.unwrap_or_default());
        table.details[handle] =
            EntryDetails::new(topic_index, table.tenant.or(registration.tenant));
        table.details[handle].has_no_consumer = registration.has_no_consumer;
        table.details[handle].fork_lsn = registration.fork_lsn;
        table.counts.registration_count += 1;
        refresh_routes(&mut self.tables, topic);
        self.queue_snapshot(session, handle, slot_mask);
        Ok(())
    }

    /// Frees a slot of a full topic for `session`, unless that belongs to another tenant itself.
    fn evict_foreign_publisher(
        &mut self,
        topic_index: u32,
        session: u16,
        tenant: Option<TenantId>,
    ) {
        let (tables, topic) = (&self.tables, &self.topics[topic_index as usize]);
        if (topic.get_slot_mask().count_ones() as usize) < MAX_PUBLISHER_COUNT
            || topic.is_foreign(tables, session)
        {
            return;
        }
        // The first replica to register tells the topic's tenant.
        let owner = tenant.filter(|_| tables[usize::from(session)].tenant.is_none());
        let foreign = topic
            .iter_publishers()
            .map(|(member, _)| *member)
            .find(|member| {
                let tenants = owner.zip(tables[usize::from(member.session)].tenant);
                topic.is_foreign(tables, member.session)
                    || tenants.is_some_and(|(owner, tenant)| owner != tenant)
            });
        if let Some(member) = foreign {
            self.remove_registration(member.session, member.handle);
        }
    }

    pub(super) fn remove_registration(&mut self, session: u16, handle: u32) {
        let table = &mut self.tables[usize::from(session)];
        let entry = table.entries.get_mut(handle);
        let Some(entry) = entry.filter(|entry| entry.state != EntryState::Vacant) else {
            return;
        };
        table.counts.registration_count -= 1;
        table.counts.report_count -= u32::from(entry.has_value());
        entry.state = EntryState::Vacant;
        let (cluster, topic_index) = (table.cluster, table.details[handle].topic as usize);
        let topic = &mut self.topics[topic_index];
        topic.members.retain(|member| member.session != session);
        if topic.members.len() == topic.members.inline_size() {
            topic.members.shrink_to_fit();
        }
        refresh_routes(&mut self.tables, topic);
        if topic.members.is_empty()
            && let Some(indexes) = self.topic_indexes.get_mut(&cluster)
        {
            indexes.remove(&self.topics.remove(topic_index).timeline);
            if indexes.is_empty() {
                self.topic_indexes.remove(&cluster);
            }
        }
    }

    pub(super) fn get_timeline_count(&self) -> usize {
        self.topics.len()
    }

    pub(super) fn count_cluster_timelines(&self, cluster: ClusterId) -> usize {
        self.topic_indexes.get(&cluster).map_or(0, FxHashMap::len)
    }

    pub(super) fn find_topic(&self, cluster: ClusterId, timeline: TimelineId) -> Option<&Topic> {
        let index = self.topic_indexes.get(&cluster)?.get(&timeline)?;
        Some(&self.topics[*index as usize])
    }

    /// Returns an upper bound of the indexes of topics. A topic keeps its index.
    pub(super) fn get_topic_capacity(&self) -> usize {
        self.topics.capacity()
    }

    /// Returns the topic at `index` if it belongs to `cluster`.
    pub(super) fn get_topic(&self, cluster: ClusterId, index: usize) -> Option<&Topic> {
        (self.topics.get(index))
            .filter(|topic| self.tables[usize::from(topic.members[0].session)].cluster == cluster)
    }

    /// Iterates over the reports on `topic` that are visible to `tenant`.
    pub(super) fn iter_reports<'a>(
        &'a self,
        topic: &'a Topic,
        tenant: Option<TenantId>,
    ) -> impl Iterator<Item = StoredReport<'a>> {
        (topic.iter_publishers())
            .filter(move |(member, _)| {
                tenant.is_some() || !topic.is_foreign(&self.tables, member.session)
            })
            .filter_map(move |(member, _)| StoredReport::from_member(&self.tables, member, tenant))
    }

    pub(super) fn is_registered(&self, session: u16, handle: u32) -> bool {
        self.find_handle_topic(session, handle).is_some()
    }

    fn find_handle_topic(&self, session: u16, handle: u32) -> Option<&Topic> {
        let table = &self.tables[usize::from(session)];
        (table.entries.get(handle)?.state != EntryState::Vacant)
            .then(|| &self.topics[table.details[handle].topic as usize])
    }

    fn prefetch_handles(&self, session: u16, handles: impl Iterator<Item = u32>) {
        let topics: Vec<_> = handles
            .filter_map(|handle| self.find_handle_topic(session, handle))
            .collect();
        self.prefetch_reports(topics.iter().copied());
    }

    fn find_or_insert_topic(&mut self, session: u16, timeline: TimelineId) -> u32 {
        let cluster = self.tables[usize::from(session)].cluster;
        let indexes = self.topic_indexes.entry(cluster).or_default();
        *indexes.entry(timeline).or_insert_with(|| {
            let members = SmallVec::new();
            self.topics.insert(Topic { timeline, members }) as u32
        })
    }
}

/// Copies the members of `topic` to the routes of each of its stored reports.
fn refresh_routes(tables: &mut [HandleTable], topic: &Topic) {
    for (publisher, _) in topic.iter_publishers() {
        let routes = compute_routes(tables, topic, publisher.session, publisher.handle);
        let entry = &mut tables[usize::from(publisher.session)].entries[publisher.handle];
        if entry.has_value() {
            entry.set_routes(routes);
        }
    }
}

/// Returns the routes of a publisher's handle, or `None` if its subscribers do not fit.
fn compute_routes(
    tables: &[HandleTable],
    topic: &Topic,
    publisher: u16,
    handle: u32,
) -> Option<Routes> {
    let mut routes = [(publisher, 0); _];
    for (index, member) in iter_subscribers(tables, topic, publisher, handle).enumerate() {
        *routes.get_mut(index)? = (member.session, member.handle);
    }
    Some(routes)
}

/// Iterates over the members of `topic` that receive the reports of a publisher's handle.
fn iter_subscribers<'a>(
    tables: &'a [HandleTable],
    topic: &'a Topic,
    publisher: u16,
    handle: u32,
) -> impl Iterator<Item = &'a Member> {
    let source = &tables[usize::from(publisher)];
    let details = &source.details[handle];
    let is_foreign = topic.is_foreign(tables, publisher);
    topic.members.iter().filter(move |member| {
        let table = &tables[usize::from(member.session)];
        member.session != publisher
            && details.is_visible(table.tenant)
            && (table.tenant.is_some() || !is_foreign)
            && table.details[member.handle].accepts_publisher(source.tenant)
    })
}
