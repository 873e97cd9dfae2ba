//! Telling page servers which timelines have bytes that no checkpoint covers.
//!
//! A replica ends a stream by hibernating only if that session watches the timeline's shard. It
//! hibernates only once all its bytes are checkpointed. It tells the watching sessions of each vote,
//! and of the first byte beyond the checkpoint. A new watch begins with every timeline that has such a
//! byte, so a notice that is lost with its session loses nothing. [`crate::streaming::unstreamed`]
//! repeats the notice until the page server has the committed bytes.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::ShardId;
use walbroker_core::protocol::{ReplyBody, Response};

use crate::sessions::Sessions;
use crate::{LogNode, SessionId};

#[derive(Debug, Default)]
pub(crate) struct ShardWatches {
    sessions: WatchMap,
    /// The watches that have yet to receive their first list.
    new_watches: WatchMap,
}

impl ShardWatches {
    /// A repeated watch receives the list again, because its page server may have reloaded the shard.
    pub(crate) fn add_watch(&mut self, session: SessionId, shard: ShardId) {
        for watches in [&mut self.sessions, &mut self.new_watches] {
            let sessions = watches.entry(shard).or_default();
            if !sessions.contains(&session) {
                sessions.push(session);
            }
        }
    }

    pub(crate) fn remove_session(&mut self, session: SessionId) {
        self.sessions.retain(|_, sessions| {
            sessions.retain(|&mut watching| watching != session);
            !sessions.is_empty()
        });
    }

    pub(crate) fn is_watching(&self, session: SessionId, consumer: ConsumerSpec) -> bool {
        find_sessions(&self.sessions, consumer).contains(&session)
    }

    pub(crate) fn send_notices(&self, sessions: &mut Sessions, spec: &TimelineSpec) {
        send_notices(&self.sessions, sessions, spec);
    }
}

type WatchMap = FxHashMap<ShardId, SmallVec<[SessionId; 2]>>;

fn find_sessions(watches: &WatchMap, consumer: ConsumerSpec) -> &[SessionId] {
    match consumer {
        ConsumerSpec::Shard(shard) => watches.get(&shard).map_or(&[], |sessions| sessions),
        ConsumerSpec::External(_) => &[],
    }
}

fn send_notices(watches: &WatchMap, sessions: &mut Sessions, spec: &TimelineSpec) {
    for &session in find_sessions(watches, spec.consumer) {
        sessions.send_response(
            session,
            Response::Reply {
                timeline: spec.id,
                body: ReplyBody::Active,
            },
        );
    }
}

impl LogNode {
    /// Starts all new watches in one pass over the replicas that are awake.
    pub(crate) fn start_new_watches(&mut self) {
        let context = &mut self.context;
        if context.watches.new_watches.is_empty() {
            return;
        }
        let watches = std::mem::take(&mut context.watches.new_watches);
        for replica in self.replicas.iter_replicas() {
            if replica.has_unreleased_bytes() {
                send_notices(&watches, &mut context.sessions, &replica.spec);
            }
        }
    }
}
