//! Links the timeline of a promoted server to its predecessor.
//!
//! Recovery follows the highest linked number by default. So a link requires that the lineage's
//! newest timeline is sealed, and that the server has every record of it.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use walbroker_client::{Client, ClientError};
use walbroker_core::catalog::{
    Catalog, CatalogError, Change, ConsumerSpec, TimelineLink, TimelineRequest, TimelineSpec,
};
use walbroker_core::{Lsn, TenantId, TimelineId};
use walbroker_remote_store::StoreError;

use crate::lineage::{Entry, Lineage, look_up_timeline};
use crate::records::has_complete_record;
use crate::replication::SlotState;
use crate::server::Server;
use crate::setup::drop_unused_slot;
use crate::{PostgresError, PrimarySettings};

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
            .filter(|spec| find_switch_lsn(server, spec).is_some()),
    );
    let get_rank = |spec: &TimelineSpec| (spec.tenant == tenant, spec.id.get_postgres_timeline());
    let best_rank = candidates.iter().map(|spec| get_rank(spec)).max();
    candidates.retain(|spec| Some(get_rank(spec)) == best_rank);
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

/// Returns the LSN at which the server left `spec`, if its history passes through that timeline.
fn find_switch_lsn(server: &Server, spec: &TimelineSpec) -> Option<Lsn> {
    let is_same_system = spec.is_postgres() && spec.id.high == server.source.system_id;
    let switch_lsn = server
        .history
        .find_switch_lsn(spec.id.get_postgres_timeline());
    switch_lsn.filter(|&lsn| is_same_system && lsn >= spec.start_lsn)
}

/// Returns whether any replica has promised a sealed term. The seal may be incomplete.
async fn has_seal_promise(client: &Client, spec: &TimelineSpec) -> bool {
    let get_state = |node| client.get_reader().get_replica_state(node, spec.id);
    let answers: FuturesUnordered<_> = spec.membership.iter_nodes().map(get_state).collect();
    answers
        .any(async |answer| answer.is_ok_and(|state| state.promise.term.is_sealed()))
        .await
}

/// Returns whether the catalog could not be read or written, as opposed to refusing a change.
fn is_store_failure(error: &ClientError) -> bool {
    matches!(error, ClientError::Store(cause)
        if !matches!(**cause, StoreError::Catalog(_) | StoreError::CatalogRefusal(_)))
}

/// The timeline that a promoted server is to receive.
pub(crate) struct Successor<'a> {
    pub(crate) client: &'a Client,
    pub(crate) predecessor: TimelineSpec,
    pub(crate) tenant: TenantId,
    pub(crate) consumer: ConsumerSpec,
    /// Whether the server may lack records of the lineage.
    pub(crate) may_branch: bool,
    /// Whether an unsealed predecessor is sealed, instead of being an error.
    pub(crate) may_seal: bool,
}

impl Successor<'_> {
    /// Creates the server's slot, timeline and link. Repeating it returns the same timeline.
    pub(crate) async fn link_server(
        &self,
        primary: &PrimarySettings,
        mut server: Server,
    ) -> Result<TimelineSpec, PostgresError> {
        let (client, predecessor) = (self.client, self.predecessor.id);
        let timeline = predecessor.with_postgres_timeline(server.source.postgres_timeline);
        let switch_lsn = find_switch_lsn(&server, &self.predecessor)
            .ok_or(PostgresError::NotDescendant(predecessor))?;
        let mut lineage = Lineage::default();
        lineage.load_ancestors(client, predecessor).await?;
        lineage.load_later(client, predecessor).await?;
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
        match look_up_timeline(client, timeline).await? {
            Entry::Unknown => {}
            Entry::Live(spec) if spec.id == newest.id && is_known(timeline) => {
                return self.adopt_timeline(server, spec).await;
            }
            _ => return Err(PostgresError::NumberInUse(timeline)),
        }
        if newest.id != predecessor && !self.may_branch {
            return Err(PostgresError::Superseded {
                timeline: predecessor,
                newest: newest.id,
            });
        }
        // The first verification keeps a wrong server from sealing a healthy timeline.
        let commit_lsn = client.get_reader().get_commit_lsn(predecessor).await?;
        if !self.may_seal && !has_seal_promise(client, &newest).await {
            return Err(PostgresError::NotSealed(newest.id));
        }
        self.verify_switch(&mut server, switch_lsn, commit_lsn)
            .await?;
        client.seal_timeline(newest.id).await?;
        let end_lsn = client.get_reader().get_commit_lsn(predecessor).await?;
        self.verify_switch(&mut server, switch_lsn, end_lsn).await?;

        // A server that was ahead of the quorum also supplies the WAL up to its switch LSN.
        let start_lsn = server.segment_size.round_down(end_lsn.min(switch_lsn));
        let creation = async {
            if server.connection.read_slot(timeline).await? == SlotState::Missing {
                server.connection.create_slot(timeline).await?;
            }
            server.rewind_slot(timeline, start_lsn).await?;
            let plan_changes = |catalog: &Catalog| self.plan_changes(catalog, &server, start_lsn);
            client
                .get_catalog_client()
                .commit_changes(plan_changes)
                .await
                .map_err(ClientError::from)?;
            Ok(client.find_timeline(timeline).await?)
        };
        match creation.await {
            Ok(spec) => Ok(spec),
            // Without the slot, a checkpoint would remove the WAL that a repetition needs.
            Err(PostgresError::Client(cause)) if is_store_failure(&cause) => {
                Err(PostgresError::LinkPending { timeline, cause })
            }
            Err(error) => {
                drop(server);
                drop_unused_slot(primary, timeline).await;
                Err(error)
            }
        }
    }

    async fn verify_switch(
        &self,
        server: &mut Server,
        switch_lsn: Lsn,
        end_lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let timeline = self.predecessor.id;
        server
            .verify_last_segment(self.client, timeline, end_lsn.min(switch_lsn))
            .await?;
        if !self.may_branch
            && has_complete_record(self.client, &self.predecessor, switch_lsn, end_lsn).await?
        {
            return Err(PostgresError::EarlyPromotion {
                timeline,
                switch_lsn,
                end_lsn,
            });
        }
        Ok(())
    }

    /// Accepts the timeline of an earlier attempt, unless another server with this number wrote it.
    async fn adopt_timeline(
        &self,
        mut server: Server,
        spec: TimelineSpec,
    ) -> Result<TimelineSpec, PostgresError> {
        let end_lsn = self.client.get_reader().get_commit_lsn(spec.id).await?;
        (_, server.flush_lsn) = server.connection.identify_system().await?;
        match server
            .verify_last_segment(self.client, spec.id, end_lsn)
            .await
        {
            Err(PostgresError::Diverged(_)) => return Err(PostgresError::NumberInUse(spec.id)),
            result => result?,
        }
        if server.connection.read_slot(spec.id).await? == SlotState::Missing {
            server.connection.create_slot(spec.id).await?;
            server
                .rewind_slot(spec.id, spec.segment_size.round_down(end_lsn))
                .await?;
        }
        Ok(spec)
    }

    /// Gives an entry to every number up to the server's, because PostgreSQL's search for the latest
    /// timeline ends at the first gap. An ancestor that was never ingested stays empty, and the
    /// server's own timeline holds its WAL. A number outside the history gets a tombstone.
    fn plan_changes(
        &self,
        catalog: &Catalog,
        server: &Server,
        start_lsn: Lsn,
    ) -> Result<Vec<Change>, CatalogError> {
        let (mut changes, mut predecessor) = (Vec::new(), self.predecessor.id);
        let own_number = server.source.postgres_timeline;
        for number in predecessor.get_postgres_timeline() + 1..=own_number {
            let timeline = predecessor.with_postgres_timeline(number);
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
            let specs = catalog.place_timelines(&[TimelineRequest {
                tenant: self.tenant,
                segment_size: server.segment_size,
                start_lsn,
                consumer: Some(self.consumer),
                ..TimelineRequest::new(timeline)
            }])?;
            changes.extend([Change::CreateTimeline(specs[0]), final_change]);
        }
        Ok(changes)
    }
}
