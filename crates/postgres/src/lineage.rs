//! The timelines that promotions have linked, as far as a client can look them up by id.

use std::collections::BTreeMap;
use std::iter::successors;

use walbroker_catalog::{CatalogError, TimelineLink, TimelineSpec};
use walbroker_client::internal::{TimelinePin, TimelinePins};
use walbroker_client::{Client, ClientError};
use walbroker_core::{Lsn, TimelineId};
use walbroker_remote_store::StoreError;

use crate::PostgresError;
use crate::history::History;
use crate::promotion::poll_seal_promise;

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
pub(crate) struct Lineage {
    members: BTreeMap<TimelineId, (TimelineSpec, Option<TimelineLink>)>,
    /// Present if the client's catalog evicts timelines, with a pin for each that was looked up.
    pins: Option<(TimelinePins, BTreeMap<TimelineId, TimelinePin>)>,
}

impl Lineage {
    pub(crate) fn with_pins(pins: TimelinePins) -> Self {
        Self {
            members: BTreeMap::new(),
            pins: Some((pins, BTreeMap::new())),
        }
    }

    async fn look_up_member(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<Entry, ClientError> {
        if let Some((pins, held_pins)) = &mut self.pins {
            held_pins.insert(timeline, pins.pin_timeline(timeline));
        }
        let entry = look_up_timeline(client, timeline).await?;
        if let Entry::Live(spec) = entry {
            let link = client.get_catalog_client().get_catalog().get_link(timeline);
            self.members.insert(timeline, (spec, link));
        }
        Ok(entry)
    }

    /// Adds `timeline` and returns it, if it is live.
    pub(crate) async fn load_member(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<Option<TimelineSpec>, ClientError> {
        self.look_up_member(client, timeline).await?;
        Ok(self.members.get(&timeline).map(|member| member.0))
    }

    /// # Panics
    /// If it has no member.
    pub(crate) fn get_newest(&self) -> TimelineSpec {
        *self.iter_specs().next_back().expect("a member was loaded")
    }

    /// Adds every live timeline after the newest. A successor needs a seal, so this needs the store
    /// only if no quorum denies one.
    pub(crate) async fn load_successors(&mut self, client: &Client) -> Result<(), ClientError> {
        let newest = self.get_newest();
        let spec = client
            .get_catalog_client()
            .get_catalog()
            .get_timeline(newest.id);
        if poll_seal_promise(client, &spec.unwrap_or(newest)).await != Some(false) {
            self.load_later(client, newest.id).await?;
        }
        Ok(())
    }

    /// Adds the live ancestors of the newest member.
    pub(crate) async fn load_history(&mut self, client: &Client) -> Result<(), ClientError> {
        match self.iter_links(self.get_newest().id).last() {
            Some(link) => self.load_ancestors(client, link.predecessor).await,
            None => Ok(()),
        }
    }

    /// Iterates, oldest first, over the newest member and its ancestors, each with the LSN below which
    /// its WAL is that of `timeline` in the newest member's history.
    pub(crate) fn iter_shared_ends(
        &self,
        timeline: TimelineId,
    ) -> impl Iterator<Item = (TimelineSpec, Lsn)> {
        let mut next = Some(self.get_newest().id);
        let (mut members, mut end_lsn) = (Vec::new(), Lsn(u64::MAX));
        while let Some(&(spec, link)) = next.and_then(|id| self.members.get(&id)) {
            members.push((spec, end_lsn));
            end_lsn = link.map_or(end_lsn, |link| link.switch_lsn.min(end_lsn));
            next = link.map(|link| link.predecessor);
        }
        let own_entry = members.iter().find(|(spec, _)| spec.id <= timeline);
        let own_end_lsn = own_entry.map_or(end_lsn, |entry| entry.1);
        let entries = members.into_iter().rev();
        entries.map(move |(spec, end_lsn)| (spec, end_lsn.min(own_end_lsn)))
    }

    /// Adds `timeline` and its ancestors, up to the first that is not live.
    pub(crate) async fn load_ancestors(
        &mut self,
        client: &Client,
        timeline: TimelineId,
    ) -> Result<(), ClientError> {
        let mut next = Some(timeline);
        while let Some(timeline) = next.filter(|timeline| !self.members.contains_key(timeline))
            && self.load_member(client, timeline).await?.is_some()
        {
            next = self
                .iter_links(timeline)
                .next()
                .map(|link| link.predecessor);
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
            if let Entry::Unknown = self.look_up_member(client, timeline).await? {
                break;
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
        let oldest = self.members.keys().next().copied();
        match self.load_later(client, oldest.unwrap_or(timeline)).await? {
            // A consumer's certificate hides the timelines of other consumers.
            next if next < timeline => self.load_later(client, timeline).await,
            next => Ok(next),
        }
    }

    /// Fails if a member follows `timeline`.
    pub(crate) fn check_newest(&self, timeline: TimelineId) -> Result<(), PostgresError> {
        match self.members.keys().next_back() {
            Some(&newest) if newest > timeline => {
                Err(PostgresError::Superseded { timeline, newest })
            }
            _ => Ok(()),
        }
    }

    /// Iterates in the order of PostgreSQL's timeline numbers.
    pub(crate) fn iter_specs(&self) -> impl DoubleEndedIterator<Item = &TimelineSpec> {
        self.members.values().map(|member| &member.0)
    }

    /// Iterates from the link of `timeline` to the oldest.
    fn iter_links(&self, timeline: TimelineId) -> impl Iterator<Item = TimelineLink> {
        let find_link = |timeline| self.members.get(&timeline)?.1;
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
