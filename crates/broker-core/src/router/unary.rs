//! Publishing without a stream, for clients that keep no handles.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::{ClusterId, Instant, TenantId, TimelineId};

use super::{Router, SessionError, SessionId};
use crate::rows::{RowWriter, Version};
use crate::{ClientMessage, Participant, Registration, Reporter};

/// Ends the loop of a publisher whose whole state is the call that opened its session.
const MAX_NEW_SESSION_REPLY_COUNT: u8 = 8;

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

impl Publication {
    /// Omits what a repetition may change: the order of `reports`, `sequence` and `load`.
    fn compute_digest(&self) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        (self.reports.iter().map(|report| hasher.hash_one(report))).fold(
            hasher.hash_one(&self.withdrawn_timelines),
            u64::wrapping_add,
        )
    }
}

/// The replies that have reported a session as new. Any of them may have been lost.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NewSessionReplies {
    count: u8,
    /// Of the publication that they answered.
    digest: u64,
}

impl NewSessionReplies {
    /// Returns whether a successful reply to `publication` reports the session as new.
    fn record_reply(&mut self, publication: &Publication) -> bool {
        if self.count == MAX_NEW_SESSION_REPLY_COUNT {
            return false;
        }
        let digest = publication.compute_digest();
        let is_new = self.count == 0 || self.digest == digest;
        let count = match is_new {
            true => self.count + 1,
            false => MAX_NEW_SESSION_REPLY_COUNT,
        };
        *self = Self { count, digest };
        is_new
    }
}

impl Router {
    /// Applies `publication` in a session that expires unless the node publishes again. Returns
    /// true for the session's first successful publication and its repetitions. If a quota refuses a
    /// timeline, the other reports still apply.
    pub fn handle_publication(
        &mut self,
        now: Instant,
        publication: &Publication,
    ) -> Result<bool, SessionError> {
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
        let replies = &mut self.sessions[id.index.into()].new_session_replies;
        Ok(replies.record_reply(publication))
    }

    /// Returns a number that no other session of this router has, if `publication` has a session.
    pub fn find_session_serial(&self, publication: &Publication) -> Option<u64> {
        self.find_unary_session(publication).map(|id| id.serial)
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
        };
        let result = self.add_registration(id.index, &registration);
        if result.is_err() && (handle as usize) < self.table.get_handle_count(id.index) {
            self.get_free_handles(id).push(handle);
        }
        result.map(|()| handle)
    }
}
