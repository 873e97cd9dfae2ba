//! Compares a server with all the WAL that a recovery into a timeline replays.
//!
//! A new timeline is empty until it is ingested, and a server can leave the lineage before the
//! timeline that its history names last. Either way, the relevant WAL is in an ancestor.

use std::pin::pin;

use futures::{StreamExt, stream};
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};

use crate::PostgresError;
use crate::history_digests::has_segment_digest;
use crate::lineage::Lineage;
use crate::link_owner::LinkOwner;
use crate::names::SlotName;
use crate::records::{
    ends_in_switch_padding, find_divergence, has_complete_record, is_last_transaction_time,
};
use crate::server::{Server, read_last_segment};

/// How many segments are searched for the last transaction. An idle server soon stops switching them.
const MAX_SEARCH_SEGMENT_COUNT: u64 = 8;

/// How much WAL before the last segment is compared. It delays a failover, and may come from the store.
const MAX_EARLIER_WAL_BYTES: u64 = 256 << 20;
const MAX_PREFETCHED_WAL_BYTES: u64 = 64 << 20;
const MAX_PREFETCHED_SEGMENT_COUNT: u64 = 32;

/// The part of one timeline that a recovery can replay.
struct Member {
    spec: TimelineSpec,
    /// Where its own records begin. `None` if it has no live predecessor.
    switch_lsn: Option<Lsn>,
    end_lsn: Lsn,
}

/// The committed WAL of a timeline and of its live ancestors, newest first.
pub(crate) struct Ancestry<'a> {
    client: &'a Client,
    timeline: TimelineId,
    members: Vec<Member>,
}

impl<'a> Ancestry<'a> {
    /// Reads the commit LSNs. The result answers only for LSNs from `min_lsn` on, so that older
    /// ancestors need no quorum.
    pub(crate) async fn load_from(
        client: &'a Client,
        timeline: TimelineId,
        min_lsn: Lsn,
    ) -> Result<Self, PostgresError> {
        let mut lineage = Lineage::default();
        lineage.load_ancestors(client, timeline).await?;
        let mut specs = lineage.iter_specs().rev().peekable();
        let mut members = Vec::new();
        while let Some(&spec) = specs.next() {
            let commit_lsn = client.get_reader().get_commit_lsn(spec.id).await?;
            let shared_lsn = lineage.find_shared_lsn(timeline, spec.id);
            let end_lsn = commit_lsn.min(shared_lsn.unwrap_or_default());
            let switch_lsn = specs.peek().and(lineage.find_switch_lsn(spec.id));
            members.push(Member {
                spec,
                switch_lsn,
                end_lsn,
            });
            // This timeline has a copy of all that its ancestors have from its start on.
            if spec.start_lsn < min_lsn.min(end_lsn) && switch_lsn <= Some(end_lsn) {
                break;
            }
        }
        Ok(Self {
            client,
            timeline,
            members,
        })
    }

    pub(crate) fn get_end_lsn(&self) -> Lsn {
        let ends = self.members.iter().map(|member| member.end_lsn);
        ends.max().unwrap_or_default()
    }

    /// Returns whether a server that has replayed up to `lsn` lacks a complete record.
    pub(crate) async fn has_record_after(&self, lsn: Lsn) -> Result<bool, PostgresError> {
        for member in &self.members {
            let own_lsn = (lsn >= member.spec.start_lsn).then_some(lsn);
            let Some(record_lsn) = own_lsn.or(member.switch_lsn) else {
                return Ok(true);
            };
            if has_complete_record(self.client, &member.spec, record_lsn, member.end_lsn).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the end of the WAL below `lsn`, and the timeline that holds it.
    fn find_shared_end(&self, lsn: Lsn) -> Result<(&TimelineSpec, Lsn), PostgresError> {
        (self.members.iter())
            .map(|member| (&member.spec, member.end_lsn.min(lsn)))
            .filter(|&(spec, end_lsn)| end_lsn >= spec.start_lsn)
            .max_by_key(|&(spec, end_lsn)| (end_lsn > spec.start_lsn, end_lsn))
            .ok_or(PostgresError::NotDescendant(self.timeline))
    }

    /// Returns the start of the last segment below `lsn`, if `server` has removed it and nothing
    /// shows that it was the timeline's. [`Self::verify_server`] then checks only record positions,
    /// which two servers with one PostgreSQL timeline number can share.
    pub(crate) async fn find_unverified_segment(
        &self,
        server: &mut Server,
        lsn: Lsn,
    ) -> Result<Option<Lsn>, PostgresError> {
        let (spec, end_lsn) = self.find_shared_end(lsn)?;
        if end_lsn == spec.start_lsn {
            return Ok(None);
        }
        let header_lsn = spec.segment_size.round_down(Lsn(end_lsn.0 - 1));
        match server.require_wal(header_lsn).await {
            Err(PostgresError::WalRemoved(_)) => {}
            result => return result.map(|()| None),
        }
        // Each of these slots is created after a comparison, and has retained all WAL since. The
        // successor's is read last, because it replaces the failover's.
        let successor = (self.timeline).with_postgres_timeline(server.source.postgres_timeline);
        for slot in [
            SlotName::Ingest(self.timeline),
            SlotName::Failover(self.timeline),
            SlotName::Ingest(successor),
        ] {
            let boundary_lsn = header_lsn + spec.segment_size.to_bytes();
            if server.is_wal_retained(slot, boundary_lsn).await? {
                return Ok(None);
            }
        }
        let number = server.source.postgres_timeline;
        let content = server.connection.read_history_content(number).await?;
        let segment = read_last_segment(self.client, spec, end_lsn).await?;
        Ok((!has_segment_digest(&content, &segment)).then_some(header_lsn))
    }

    /// Returns whether a record with a timestamp shows that the standby `server` has every transaction
    /// below `lsn`, if [`Self::find_unverified_segment`] has no evidence. `transaction_time` is that of
    /// the last transaction that it has replayed since its start.
    pub(crate) async fn has_replay_evidence(
        &self,
        server: &mut Server,
        lsn: Lsn,
        transaction_time: Option<i64>,
    ) -> Result<bool, PostgresError> {
        let (spec, end_lsn) = self.find_shared_end(lsn)?;
        let catalog = self.client.get_catalog_client().get_catalog();
        let find_switch_lsn = |timeline| Some(catalog.get_link(timeline)?.switch_lsn);
        let search_bytes = MAX_SEARCH_SEGMENT_COUNT * spec.segment_size.to_bytes();
        // Another promoted server with this number has the transactions before the switch too.
        let start_lsn = Lsn(end_lsn.0.saturating_sub(search_bytes))
            .max(spec.start_lsn)
            .max(find_switch_lsn(spec.id).unwrap_or_default());
        if let Some(time) = transaction_time
            && is_last_transaction_time(self.client, spec, start_lsn..end_lsn, time).await?
        {
            return Ok(true);
        }
        // The link has verified its server, and the timeline has no WAL beyond that link.
        Ok(find_switch_lsn(self.timeline) >= Some(end_lsn)
            && server.source == self.timeline.into()
            && !server.history.0.is_empty()
            && (LinkOwner::read_from(server, self.timeline).await?)
                .is_recorded(self.client)
                .await?)
    }

    /// Fails if one of the complete segments that `server` still has below `lsn` holds a valid record that
    /// the timeline lacks. A former primary can stream equal segments after WAL of its own.
    pub(crate) async fn verify_earlier_segments(
        &self,
        server: &mut Server,
        lsn: Lsn,
    ) -> Result<(), PostgresError> {
        let (spec, end_lsn) = self.find_shared_end(lsn)?;
        let catalog = self.client.get_catalog_client().get_catalog();
        let end_lsn = spec.segment_size.round_down(end_lsn);
        let start_lsn = Lsn(end_lsn.0.saturating_sub(MAX_EARLIER_WAL_BYTES))
            .max(spec.start_lsn)
            .max(catalog.get_archive_start_lsn(spec));
        let segment_bytes = spec.segment_size.to_bytes();
        let read_segment = async |index| {
            let range = Lsn(index * segment_bytes)..Lsn((index + 1) * segment_bytes);
            let read = self.client.get_reader().read_range(spec.id, range.clone());
            (range, read.await)
        };
        let indexes = start_lsn.0.div_ceil(segment_bytes)..end_lsn.0 / segment_bytes;
        let read_count =
            (MAX_PREFETCHED_WAL_BYTES / segment_bytes).clamp(1, MAX_PREFETCHED_SEGMENT_COUNT);
        let reads = stream::iter(indexes.rev().map(read_segment));
        let mut segments = pin!(reads.buffered(read_count as usize));
        while let Some((range, result)) = segments.next().await {
            let (header_lsn, end_lsn) = (range.start, range.end);
            let local = match server.read_range(range).await {
                Err(PostgresError::WalRemoved(_)) => break,
                result => result?,
            };
            let committed = match result {
                Ok(committed) => committed,
                // An expired or damaged segment is no evidence against the server, which does not need it.
                Err(error) => {
                    tracing::warn!(%error, %end_lsn, "cannot compare the standby's WAL below end_lsn");
                    break;
                }
            };
            let divergence = find_divergence(self.client, spec, header_lsn, &local, &committed);
            if let Some(difference_lsn) = divergence.await? {
                return Err(PostgresError::Diverged(difference_lsn));
            }
        }
        Ok(())
    }

    /// Compares the last segment that `server` shares below `lsn`, and returns the segment boundary
    /// from which it must supply the WAL of a successor.
    pub(crate) async fn verify_server(
        &self,
        server: &mut Server,
        lsn: Lsn,
    ) -> Result<Lsn, PostgresError> {
        let (spec, end_lsn) = self.find_shared_end(lsn)?;
        let start_lsn = spec.segment_size.round_down(end_lsn);
        let next_segment_lsn = start_lsn + spec.segment_size.to_bytes();
        let boundary_lsn = Lsn(end_lsn.0.next_multiple_of(spec.segment_size.to_bytes()));
        let start_lsn = match server
            .verify_last_segment(self.client, spec.id, end_lsn)
            .await
        {
            // Replay of a WAL switch ends in the next segment, and the checkpoint at the end of
            // recovery removes this one. The timeline lacks only zeros, which a restore adds.
            Err(PostgresError::WalRemoved(_))
                if lsn >= next_segment_lsn
                    && ends_in_switch_padding(self.client, spec, end_lsn).await? =>
            {
                Ok(next_segment_lsn)
            }
            // A cascading standby can receive the old content of a recycled file as padding. With this
            // `flush_lsn`, the error comes from the comparison, and all earlier bytes were equal.
            Err(PostgresError::Diverged(difference_lsn))
                if server.flush_lsn >= end_lsn
                    && lsn >= boundary_lsn
                    && ends_in_switch_padding(self.client, spec, difference_lsn).await? =>
            {
                server.connection.end_copy().await.map(|()| boundary_lsn)
            }
            result => result.map(|()| start_lsn),
        }?;
        if start_lsn >= end_lsn && end_lsn > spec.start_lsn {
            server
                .verify_continuation(self.client, spec, end_lsn, start_lsn)
                .await?;
        }
        Ok(start_lsn)
    }
}
