//! Links the timeline of a promoted server to its predecessor.
//!
//! Recovery follows the highest linked number by default. So a link requires that the lineage's
//! newest timeline is sealed, and that the server has every record of it.

use std::iter::successors;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use walbroker_catalog::{
    Catalog, CatalogError, Change, ConsumerSpec, TimelineLink, TimelineRequest, TimelineSpec,
};
use walbroker_client::{Client, ClientError};
use walbroker_core::{Lsn, TenantId, TimelineId};

use crate::PostgresError;
use crate::ancestry::Ancestry;
use crate::backups::require_no_interrupted_backup;
use crate::databases::plan_database_move;
use crate::failover::check_catalog_writes;
use crate::lineage::{Entry, Lineage, look_up_timeline};
use crate::link_owner::{LinkOwner, plan_tombstone};
use crate::names::SlotName;
use crate::replication::SlotState;
use crate::requirements::check_requirements;
use crate::server::Server;
use crate::slots::SlotManager;

const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SEAL_POLL_COUNT: usize = 20;

/// Returns the timeline of the server's latest ancestor that has one. Clones of a database share
/// its system identifier, so it fails rather than guess among several.
pub(crate) async fn find_predecessor(
    client: &Client,
    server: &Server,
    tenant: TenantId,
) -> Result<Option<TimelineId>, PostgresError> {
    if server.history.0.is_empty() {
        return Ok(None);
    }
    let catalog = client
        .get_catalog_client()
        .look_up_all_timelines()
        .await
        .map_err(ClientError::from)?;
    let mut candidates = Vec::from_iter(
        catalog
            .iter_timelines()
            .filter(|spec| find_switch_lsn(server, &catalog, spec).is_some()),
    );
    let get_rank = |spec: &TimelineSpec| (spec.tenant == tenant, spec.id.get_postgres_timeline());
    let best_rank = candidates.iter().map(get_rank).max();
    candidates.retain(|spec| Some(get_rank(spec)) == best_rank);
    if candidates.len() > 1 && candidates[0].tenant == tenant {
        // An interrupted `init` can leave an empty, unlinked timeline, which no server continues.
        let mut used = Vec::new();
        for &spec in &candidates {
            if used.len() < 2
                && (catalog.get_link(spec.id).is_some()
                    || client.get_reader().get_commit_lsn(spec.id).await? > spec.start_lsn)
            {
                used.push(spec);
            }
        }
        if used.len() == 1 {
            candidates = used;
        }
    }
    match candidates[..] {
        [] => Ok(None),
        [spec] if spec.tenant == tenant => Ok(Some(spec.id)),
        [spec, ..] => Err(PostgresError::AmbiguousPredecessor {
            candidate_count: candidates.len(),
            example: spec.id,
            tenant: spec.tenant,
        }),
    }
}

/// Returns the LSN at which the server left the lineage, if its history passes through `spec`. That
/// LSN can precede a linked timeline, which was then only the target of the server's recovery.
pub(crate) fn find_switch_lsn(
    server: &Server,
    catalog: &Catalog,
    spec: &TimelineSpec,
) -> Option<Lsn> {
    if !spec.is_postgres() || spec.id.high != server.source.system_id {
        return None;
    }
    let has_link = catalog.get_link(spec.id).is_some_and(|link| {
        let entry = (link.predecessor.get_postgres_timeline(), link.switch_lsn);
        server.history.0.contains(&entry)
    });
    let fork_lsn = server
        .history
        .find_fork_lsn(spec.id.get_postgres_timeline());
    fork_lsn.filter(|&lsn| has_link || lsn >= spec.start_lsn)
}

/// Returns whether a replica is known to have promised a sealed term. False does not exclude a seal.
pub(crate) async fn has_seal_promise(client: &Client, spec: &TimelineSpec) -> bool {
    poll_seal_promise(client, spec).await == Some(true)
}

/// Like [`has_seal_promise`], but returns false only if a quorum has no such promise.
pub(crate) async fn read_seal_promise(
    client: &Client,
    spec: &TimelineSpec,
) -> Result<bool, PostgresError> {
    for _ in 0..MAX_SEAL_POLL_COUNT {
        if let Some(is_sealed) = poll_seal_promise(client, spec).await {
            return Ok(is_sealed);
        }
        // This read waits for a quorum, up to the client's timeout.
        client.get_reader().get_commit_lsn(spec.id).await?;
        tokio::time::sleep(SEAL_POLL_INTERVAL).await;
    }
    Err(PostgresError::SealUnknown(spec.id))
}

/// Returns whether a replica has promised a sealed term, or `None` if too few answer. The seal may be
/// incomplete. A complete one is in every quorum, so this waits for no further replica.
pub(crate) async fn poll_seal_promise(client: &Client, spec: &TimelineSpec) -> Option<bool> {
    let reader = client.get_reader();
    let get_state = async |node| (node, reader.get_replica_state(node, spec.id).await);
    let mut answers: FuturesUnordered<_> = spec.membership.iter_nodes().map(get_state).collect();
    let mut unsealed_nodes = Vec::new();
    while !(spec.membership).has_quorum(|node| unsealed_nodes.contains(&node)) {
        let (node, answer) = answers.next().await?;
        match answer {
            Ok(state) if state.promise.term.is_sealed() => return Some(true),
            Ok(state) if state.progress.is_verified => unsealed_nodes.push(node),
            _ => {}
        }
    }
    Some(false)
}

/// The timeline that a promoted server is to receive.
pub(crate) struct Successor<'a> {
    pub(crate) client: &'a Client,
    pub(crate) slots: SlotManager<'a>,
    pub(crate) predecessor: TimelineSpec,
    pub(crate) tenant: TenantId,
    pub(crate) consumer: ConsumerSpec,
    /// Whether the server may lack records of the lineage.
    pub(crate) may_branch: bool,
    /// Whether an unsealed predecessor is sealed, instead of being an error.
    pub(crate) may_seal: bool,
    /// Whether the command names the database, which tells its server from a copy.
    pub(crate) is_named: bool,
}

impl Successor<'_> {
    /// Creates the server's slot, timeline and link. A repeated failover returns the same timeline.
    /// A repeated `init` only names it, because it cannot tell the server from a copy.
    ///
    /// No error drops that slot: a repetition needs its WAL, and an overlapping command may succeed.
    pub(crate) async fn link_server(
        &self,
        mut server: Server,
    ) -> Result<TimelineSpec, PostgresError> {
        let timeline =
            (self.predecessor.id).with_postgres_timeline(server.source.postgres_timeline);
        if self.may_seal && server.source == timeline.into() && timeline == self.predecessor.id {
            return Err(PostgresError::UnfitStandby(
                "it is a primary on the old PostgreSQL timeline; if it crashed during its promotion, restart it with standby.signal",
            ));
        }
        server.check_ownership(self.client, timeline).await?;
        let entry = look_up_timeline(self.client, timeline).await?;
        let was_unknown = matches!(entry, Entry::Unknown);
        let mut result = self.try_link_server(&mut server, timeline, entry).await;
        // An overlapping command, or a commit whose answer was lost, may have created the timeline.
        if result.is_err()
            && was_unknown
            && let Ok(entry @ Entry::Live(_)) = look_up_timeline(self.client, timeline).await
        {
            server = Server::connect(self.slots.settings).await?;
            result = self.try_link_server(&mut server, timeline, entry).await;
        }
        let spec = result?;
        // The link also creates the ancestors that were never ingested, whose servers may return.
        let mut lineage = Lineage::default();
        lineage.load_ancestors(self.client, timeline).await?;
        for ancestor in lineage.iter_specs() {
            if (self.predecessor.id..timeline).contains(&ancestor.id)
                && !has_seal_promise(self.client, ancestor).await
            {
                self.client.seal_timeline(ancestor.id).await?;
            }
        }
        // A former primary still has the slots of its sealed timelines, which would retain all WAL.
        let old_slots = (server.history.0.iter())
            .map(|&(number, _)| timeline.with_postgres_timeline(number))
            .flat_map(|ancestor| [SlotName::Ingest(ancestor), SlotName::Replacement(ancestor)]);
        self.slots.drop_slots(&Vec::from_iter(old_slots)).await?;
        if !self.may_seal && !self.is_named && !was_unknown {
            return Err(PostgresError::AlreadyInitialized(timeline));
        }
        Ok(spec)
    }

    /// `entry` is that of the server's `timeline`. It must not be newer than the lineage that this
    /// function loads.
    async fn try_link_server(
        &self,
        server: &mut Server,
        timeline: TimelineId,
        entry: Entry,
    ) -> Result<TimelineSpec, PostgresError> {
        let (client, predecessor) = (self.client, self.predecessor.id);
        let catalog = client.get_catalog_client().get_catalog();
        let switch_lsn = find_switch_lsn(server, &catalog, &self.predecessor)
            .ok_or(PostgresError::NotDescendant(predecessor))?;
        let mut lineage = Lineage::default();
        lineage.load_relatives(client, predecessor).await?;
        let failover_slots =
            Vec::from_iter(lineage.iter_specs().map(|spec| SlotName::Failover(spec.id)));
        let is_known = |timeline| {
            let history = lineage.build_history(timeline);
            history
                .0
                .iter()
                .all(|entry| server.history.0.contains(entry))
        };
        if !is_known(predecessor) {
            return Err(PostgresError::NotDescendant(predecessor));
        }
        let newest = *lineage
            .iter_specs()
            .next_back()
            .unwrap_or(&self.predecessor);
        match entry {
            Entry::Unknown => {}
            Entry::Live(spec) if spec.id == newest.id && is_known(timeline) => {
                self.adopt_timeline(server, &spec).await?;
                self.slots.drop_slots(&failover_slots).await?;
                return Ok(spec);
            }
            _ => return Err(PostgresError::NumberInUse(timeline)),
        }
        if newest.id != predecessor && !self.may_branch {
            return Err(PostgresError::Superseded {
                timeline: predecessor,
                newest: newest.id,
            });
        }
        // This read also shows that a quorum answers, without which no seal would be visible.
        let ancestry = Ancestry::load_from(client, predecessor, switch_lsn).await?;
        let is_sealed = has_seal_promise(client, &newest).await;
        if !self.may_seal && !is_sealed {
            return Err(PostgresError::NotSealed(newest.id));
        }
        // The first verification keeps a wrong server from sealing a healthy timeline.
        let retained_lsn = self.verify_switch(server, &ancestry, switch_lsn).await?;
        if self.may_branch {
            require_no_interrupted_backup(client, predecessor, switch_lsn).await?;
        }
        if !is_sealed {
            check_catalog_writes(client, &self.predecessor).await?;
        }
        check_requirements(&mut server.connection, self.slots.settings).await?;
        self.create_slot(server, timeline, retained_lsn).await?;
        let creation = async {
            self.slots.drop_slots(&failover_slots).await?;
            client.seal_timeline(newest.id).await?;
            let ancestry = Ancestry::load_from(client, predecessor, switch_lsn).await?;
            let start_lsn = self.verify_switch(server, &ancestry, switch_lsn).await?;
            let owner = LinkOwner::read_from(server, timeline).await?;
            let plan_changes = |catalog: &Catalog| {
                self.plan_changes(catalog, server, &owner, newest.id, start_lsn)
            };
            client
                .get_catalog_client()
                .commit_changes(plan_changes)
                .await
                .map_err(ClientError::from)?;
            Ok(client.find_timeline(timeline).await?)
        };
        creation.await.map_err(|cause| PostgresError::LinkPending {
            timeline,
            cause: Box::new(cause),
        })
    }

    /// Returns the start of the new timeline. A server that was ahead of the quorum also supplies
    /// the WAL up to its switch LSN.
    async fn verify_switch(
        &self,
        server: &mut Server,
        ancestry: &Ancestry<'_>,
        switch_lsn: Lsn,
    ) -> Result<Lsn, PostgresError> {
        let start_lsn = ancestry.verify_server(server, switch_lsn).await?;
        if !self.may_branch && ancestry.has_record_after(switch_lsn).await? {
            return Err(PostgresError::EarlyPromotion {
                timeline: self.predecessor.id,
                switch_lsn,
                end_lsn: ancestry.get_end_lsn(),
            });
        }
        if let Some(lsn) = ancestry.find_unverified_segment(server, switch_lsn).await? {
            return Err(PostgresError::UnverifiedSegment(lsn));
        }
        Ok(start_lsn)
    }

    async fn create_slot(
        &self,
        server: &mut Server,
        timeline: TimelineId,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let source = SlotName::Failover(self.predecessor.id);
        self.slots
            .inherit_wal(server, source, SlotName::Ingest(timeline), lsn)
            .await
    }

    /// Accepts the timeline of an earlier attempt, unless another server with this number wrote it.
    pub(crate) async fn adopt_timeline(
        &self,
        server: &mut Server,
        spec: &TimelineSpec,
    ) -> Result<(), PostgresError> {
        if !self.may_seal && read_seal_promise(self.client, spec).await? {
            return Err(PostgresError::FencedPrimary(spec.id));
        }
        // In this order, a slot that `ingest` advances cannot be beyond `end_lsn`.
        let state = server
            .connection
            .read_slot(SlotName::Ingest(spec.id))
            .await?;
        let end_lsn = self.client.get_reader().get_commit_lsn(spec.id).await?;
        (_, server.flush_lsn) = server.connection.identify_system().await?;
        let has_slot = matches!(state, SlotState::Reserved(restart_lsn) if restart_lsn <= end_lsn);
        let switch_lsn = server.history.0.last().map(|entry| entry.1);
        if Some(end_lsn) <= switch_lsn
            && let owner = LinkOwner::read_from(server, spec.id).await?
            && owner.has_conflict(self.client).await?
        {
            // With this slot, the server's `ingest` could take the empty timeline.
            self.slots.drop_slots(&[SlotName::Ingest(spec.id)]).await?;
            return Err(PostgresError::NumberInUse(spec.id));
        }
        let verification = async {
            if has_slot {
                return (server.verify_last_segment(self.client, spec.id, end_lsn)).await;
            }
            // Ingestion trusts the slot that follows, so this comparison is the only one.
            let start_lsn = server.find_evidence(self.client, spec, end_lsn).await?;
            (server.verify_range(self.client, spec.id, start_lsn..end_lsn, Lsn(0))).await
        };
        match verification.await {
            Err(PostgresError::Diverged(_)) if !self.is_named => {
                return Err(PostgresError::NumberInUse(spec.id));
            }
            result => result?,
        }
        // Ingestion itself replaces an invalidated slot.
        if !has_slot && (!self.is_named || state == SlotState::Missing) {
            // A slot on what may be a copy would retain its WAL forever.
            if !self.may_seal && !self.is_named {
                return Err(PostgresError::AlreadyInitialized(spec.id));
            }
            self.create_slot(server, spec.id, spec.segment_size.round_down(end_lsn))
                .await?;
        }
        Ok(())
    }

    /// Gives an entry to every number up to the server's, because PostgreSQL's search for the latest
    /// timeline ends at the first gap. An ancestor that was never ingested stays empty, and the
    /// server's own timeline holds its WAL. A number outside the history gets a tombstone.
    fn plan_changes(
        &self,
        catalog: &Catalog,
        server: &Server,
        owner: &LinkOwner,
        sealed_timeline: TimelineId,
        start_lsn: Lsn,
    ) -> Result<Vec<Change>, CatalogError> {
        let (mut changes, mut predecessor) = (Vec::new(), self.predecessor.id);
        // The promoted server was the consumer, so nothing would release the earlier timelines.
        if self.may_seal && self.consumer != self.predecessor.consumer {
            let find_parent = |&timeline: &_| Some(catalog.get_link(timeline)?.predecessor);
            let has_consumer = |&timeline: &_| {
                let spec = catalog.require_timeline(timeline);
                spec.is_ok_and(|spec| spec.consumer == self.predecessor.consumer)
            };
            let timelines = successors(Some(predecessor), find_parent).filter(has_consumer);
            changes.extend(timelines.map(|timeline| Change::SetConsumer {
                timeline,
                node: None,
            }));
        }
        let build_request = |timeline| TimelineRequest {
            tenant: self.tenant,
            segment_size: server.segment_size,
            start_lsn,
            consumer: Some(self.consumer),
            ..TimelineRequest::new(timeline)
        };
        let own_number = server.source.postgres_timeline;
        for number in predecessor.get_postgres_timeline() + 1..=own_number {
            let timeline = predecessor.with_postgres_timeline(number);
            // An overlapping command has linked another server, which this one has not fenced.
            if timeline > sealed_timeline && catalog.get_timeline(timeline).is_some() {
                return Err(CatalogError::DuplicateTimeline(timeline));
            }
            let is_in_history =
                number == own_number || server.history.find_switch_lsn(number).is_some();
            let switch_lsn = server
                .history
                .find_switch_lsn(predecessor.get_postgres_timeline());
            let final_change = match switch_lsn.filter(|_| is_in_history) {
                Some(switch_lsn) => {
                    let predecessor = std::mem::replace(&mut predecessor, timeline);
                    Change::LinkTimeline {
                        timeline,
                        link: TimelineLink {
                            predecessor,
                            switch_lsn,
                        },
                    }
                }
                None if catalog.require_timeline(timeline)
                    != Err(CatalogError::UnknownTimeline(timeline)) =>
                {
                    continue;
                }
                None => Change::DeleteTimeline(timeline),
            };
            let specs = catalog.place_timelines(&[build_request(timeline)])?;
            changes.extend([Change::CreateTimeline(specs[0]), final_change]);
        }
        changes.extend(plan_database_move(
            catalog,
            predecessor,
            self.slots.settings,
        ));
        for marker in owner.get_markers() {
            changes.extend(plan_tombstone(catalog, build_request(marker))?);
        }
        Ok(changes)
    }
}
