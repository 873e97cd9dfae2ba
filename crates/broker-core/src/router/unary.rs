//! Publishing without a stream, for clients that keep no handles.

use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::{ClusterId, Instant, TenantId, TimelineId};

use super::{Router, SessionError, SessionId};
use crate::rows::{RowWriter, Version};
use crate::{ClientMessage, Participant, Registration, Reporter};

/// A self-contained batch of one node's reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Publication {
    pub cluster: ClusterId,
    pub reporter: Reporter,
    /// The tenant to which the reporter is restricted.
    pub tenant: Option<TenantId>,
    /// A report is ignored if the stored one has at least this sequence.
    pub sequence: u64,
    pub withdrawn_timelines: Vec<TimelineId>,
    pub reports: Vec<(TimelineId, Progress)>,
    pub load: Option<NodeLoad>,
}

impl Router {
    /// Applies `publication` in a session that expires unless the node publishes again. Returns
    /// a number that no other session of this router has. If a quota refuses a timeline, the other
    /// reports still apply.
    pub fn handle_publication(
        &mut self,
        now: Instant,
        publication: &Publication,
    ) -> Result<u64, SessionError> {
        let id = match self.find_unary_session(publication) {
            Some(id) => id,
            None => self.open_unary_session(now, publication)?,
        };
        for &timeline in &publication.withdrawn_timelines {
            if let Some(handle) = self.find_handle(id, timeline) {
                self.table.remove_registration(id.index, handle);
                self.get_free_handles(id).push(handle);
            }
        }
        let mut result = Ok(());
        let mut writer = RowWriter::default();
        let sequence = publication.sequence;
        for &(timeline, progress) in &publication.reports {
            match self.find_or_assign_handle(id, timeline) {
                Ok(handle) if self.table.get_sequence(id.index, handle) >= Some(sequence) => {}
                Ok(handle) => writer.write_publication(handle, &Version { sequence, progress }),
                Err(error) => {
                    self.record_refused_registration(now, id.index, error);
                    result = Err(error);
                }
            }
        }
        let message = ClientMessage {
            rows: writer.take_rows(),
            load: publication.load,
            ..ClientMessage::default()
        };
        self.handle_message(now, id, &message).and(result)?;
        Ok(id.serial)
    }

    fn find_unary_session(&self, publication: &Publication) -> Option<SessionId> {
        let cluster = self.clusters.get(&publication.cluster)?;
        let node = cluster.nodes.get(&publication.reporter.node)?;
        let session = &self.sessions[node.session.index.into()];
        (session.free_handles.is_some()
            && session.tenant == publication.tenant
            && node.reporter == publication.reporter)
            .then_some(node.session)
    }

    fn open_unary_session(
        &mut self,
        now: Instant,
        publication: &Publication,
    ) -> Result<SessionId, SessionError> {
        let participant = Participant {
            cluster: publication.cluster,
            reporter: Some(publication.reporter.clone()),
        };
        let id = self.open_session(now, participant, publication.tenant)?;
        self.sessions[id.index.into()].free_handles = Some(Vec::new());
        Ok(id)
    }

    fn get_free_handles(&mut self, id: SessionId) -> &mut Vec<u32> {
        (self.sessions[id.index.into()].free_handles).get_or_insert_default()
    }

    fn find_handle(&self, id: SessionId, timeline: TimelineId) -> Option<u32> {
        let cluster = self.sessions[id.index.into()].participant.cluster;
        (self.table.find_topic(cluster, timeline)?).find_handle(id.index)
    }

    fn find_or_assign_handle(
        &mut self,
        id: SessionId,
        timeline: TimelineId,
    ) -> Result<u32, SessionError> {
        if let Some(handle) = self.find_handle(id, timeline) {
            return Ok(handle);
        }
        let next_handle = self.table.get_handle_count(id.index) as u32;
        let handle = self.get_free_handles(id).pop().unwrap_or(next_handle);
        let registration = Registration {
            handle,
            timeline,
            is_publisher: true,
            tenant: None,
            has_no_consumer: false,
            fork_lsn: Default::default(),
        };
        let result = self.add_registration(id.index, &registration);
        if result.is_err() && (handle as usize) < self.table.get_handle_count(id.index) {
            self.get_free_handles(id).push(handle);
        }
        result.map(|()| handle)
    }
}
