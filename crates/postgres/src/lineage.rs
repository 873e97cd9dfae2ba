//! The timelines that promotions have linked, as far as a client can look them up by id.

use std::collections::BTreeMap;
use std::iter::successors;

use walbroker_catalog::{CatalogError, TimelineLink, TimelineSpec};
use walbroker_client::{Client, ClientError};
use walbroker_core::{Lsn, TimelineId};
use walbroker_remote_store::StoreError;

use crate::PostgresError;
use crate::history::History;

/// What the catalog knows of an id.
pub(crate) enum Entry {
    Live(TimelineSpec),
    Deleted,
    Unknown,
}

/// Accepts an unconfirmed denial, because a recovery from the bucket alone must find the end of its lineage.
pub(crate) async fn look_up_timeline(
    client: &Client,
    timeline: TimelineId,
) -> Result<Entry, ClientError> {
    let entry = find_confirmed_entry(client, timeline).await?;
    Ok(entry.unwrap_or(Entry::Unknown))
}

/// Returns `None` if the store denies `timeline` while no node answers.
pub(crate) async fn find_confirmed_entry(
    client: &Client,
    timeline: TimelineId,
) -> Result<Option<Entry>, ClientError> {
    match client.find_timeline(timeline).await {
        Ok(spec) => Ok(Some(Entry::Live(spec))),
        Err(ClientError::Catalog(CatalogError::DeletedTimeline(_))) => Ok(Some(Entry::Deleted)),
        Err(ClientError::Catalog(CatalogError::UnknownTimeline(_))) => Ok(Some(Entry::Unknown)),
        Err(ClientError::Store(error)) if matches!(*error, StoreError::UnconfirmedDenial(_)) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Fails if the lineage has a live timeline after `timeline`.
pub(crate) async fn require_newest(
    client: &Client,
    timeline: TimelineId,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_later(client, timeline).await?;
    lineage.check_newest(timeline)
}

/// Live timelines of one lineage, each with its link.
#[derive(Default)]
pub(crate) struct Lineage(BTreeMap<TimelineId, (TimelineSpec, Option<TimelineLink>)>);

impl Lineage {
    /// Adds `timeline` and its ancestors, up to the first that is not live.
    pub(crate) async fn load_ancestors(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<(), ClientError> {
        let mut next = Some(timeline);
        while let Some(timeline) = next.filter(|timeline| !self.0.contains_key(timeline))
            && let Entry::Live(spec) = look_up_timeline(client, timeline).await?
        {
            next = self.add_member(client, spec).map(|link| link.predecessor);
        }
        Ok(())
    }

    /// Adds every live timeline after `timeline`, and returns the id of the next. A lineage has no
    /// unknown number between two others.
    pub(crate) async fn load_later(
        &mut self,
        client: &Client,
        mut timeline: TimelineId,
    ) -> Result<TimelineId, ClientError> {
        while let Some(number) = timeline.get_postgres_timeline().checked_add(1) {
            timeline = timeline.with_postgres_timeline(number);
            match look_up_timeline(client, timeline).await? {
                Entry::Live(spec) => _ = self.add_member(client, spec),
                Entry::Deleted => {}
                Entry::Unknown => break,
            }
        }
        Ok(timeline)
    }

    /// Adds the ancestors of `timeline`, and every live timeline after the oldest of them.
    pub(crate) async fn load_relatives(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<TimelineId, ClientError> {
        self.load_ancestors(client, timeline).await?;
        let oldest = self.0.keys().next().copied();
        match self.load_later(client, oldest.unwrap_or(timeline)).await? {
            // A consumer's certificate hides the timelines of other consumers.
            next if next < timeline => self.load_later(client, timeline).await,
            next => Ok(next),
        }
    }

    /// Fails if a member follows `timeline`.
    pub(crate) fn check_newest(&self, timeline: TimelineId) -> Result<(), PostgresError> {
        match self.0.keys().next_back() {
            Some(&newest) if newest > timeline => {
                Err(PostgresError::Superseded { timeline, newest })
            }
            _ => Ok(()),
        }
    }

    fn add_member(&mut self, client: &Client, spec: TimelineSpec) -> Option<TimelineLink> {
        let link = client.get_catalog_client().get_catalog().get_link(spec.id);
        self.0.insert(spec.id, (spec, link));
        link
    }

    /// Iterates in the order of PostgreSQL's timeline numbers.
    pub(crate) fn iter_specs(&self) -> impl DoubleEndedIterator<Item = &TimelineSpec> {
        self.0.values().map(|member| &member.0)
    }

    /// Iterates from the link of `timeline` to the oldest.
    fn iter_links(&self, timeline: TimelineId) -> impl Iterator<Item = TimelineLink> {
        let find_link = |timeline| self.0.get(&timeline)?.1;
        successors(find_link(timeline), move |link| find_link(link.predecessor))
    }

    pub(crate) fn build_history(&self, timeline: TimelineId) -> History {
        let build_entry =
            |link: TimelineLink| (link.predecessor.get_postgres_timeline(), link.switch_lsn);
        let mut entries = Vec::from_iter(self.iter_links(timeline).map(build_entry));
        entries.reverse();
        History(entries)
    }

    /// Returns the LSN at which the link of `timeline` leaves its predecessor.
    pub(crate) fn find_switch_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        Some(self.iter_links(timeline).next()?.switch_lsn)
    }

    /// Returns the LSN below which two timelines have the same WAL, if links connect them.
    pub(crate) fn find_shared_lsn(
        &self,
        mut first: TimelineId,
        mut second: TimelineId,
    ) -> Option<Lsn> {
        let mut shared_lsn = Lsn(u64::MAX);
        while first != second {
            let link = self.iter_links(first.max(second)).next()?;
            shared_lsn = shared_lsn.min(link.switch_lsn);
            (first, second) = (first.min(second), link.predecessor);
        }
        Some(shared_lsn)
    }
}
