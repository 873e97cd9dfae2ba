//! Selects the faults of each request.

use std::collections::HashSet;
use std::num::NonZeroU64;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{RequestMethod, RequestRecord};

/// A misbehaviour of the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreFault {
    /// Delays the request. It takes effect even if the caller has timed out.
    Latency(#[serde(with = "humantime_serde")] Duration),
    /// Delays the request while its body shares this many bytes per second with the other PUTs of
    /// its caller.
    Bandwidth(NonZeroU64),
    /// Like `Latency`, until the fault is removed.
    Stall,
    /// Answers 503 without effect.
    Refusal,
    /// Answers a PUT with 409 without effect.
    Conflict,
    /// Takes effect, and closes the connection without a reply.
    LostReply,
    /// Corrupts a byte of a PUT's body, or closes the connection halfway through a GET's body.
    BrokenBody,
    /// Inverts a bit in the body of the first GET of each key. The object stays intact.
    CorruptFirstGet,
    /// Closes the connection of a PUT without a reply, and applies the PUT this much later.
    LatePut(#[serde(with = "humantime_serde")] Duration),
    /// Answers a GET with `NoSuchKey`, even if the object exists.
    FalseAbsence,
    /// Answers a GET of an object with `InvalidObjectState`, as an archive storage class does. A HEAD works.
    ArchivedObject,
    /// Lets a conditional PUT overwrite, as a store without conditional writes does.
    IgnoredCondition,
    /// Tests the condition of a PUT on its arrival, and stores the object this much later.
    NonAtomicCreate(#[serde(with = "humantime_serde")] Duration),
    /// Verifies only the `Content-MD5` of a PUT. Other faults apply too.
    IgnoredCrc,
    /// Verifies no checksum of a PUT. Other faults apply too.
    IgnoredChecksums,
}

impl StoreFault {
    fn is_applicable(self, method: RequestMethod) -> bool {
        match self {
            Self::Latency(_) | Self::Stall | Self::Refusal | Self::LostReply => true,
            Self::Bandwidth(_)
            | Self::Conflict
            | Self::LatePut(_)
            | Self::IgnoredCondition
            | Self::NonAtomicCreate(_)
            | Self::IgnoredCrc
            | Self::IgnoredChecksums => method == RequestMethod::Put,
            Self::FalseAbsence | Self::ArchivedObject | Self::CorruptFirstGet => {
                method == RequestMethod::Get
            }
            Self::BrokenBody => matches!(method, RequestMethod::Put | RequestMethod::Get),
        }
    }
}

/// A fault and the requests that it affects.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultRule {
    pub fault: StoreFault,
    /// Empty selects every caller.
    pub callers: Vec<String>,
    pub key_prefix: String,
    /// Empty selects every method.
    pub methods: Vec<RequestMethod>,
    /// The fraction of the selected requests that fail.
    pub probability: f64,
}

impl FaultRule {
    /// Selects every request.
    pub fn new(fault: StoreFault) -> Self {
        Self {
            fault,
            callers: Vec::new(),
            key_prefix: String::new(),
            methods: Vec::new(),
            probability: 1.0,
        }
    }

    fn is_match(&self, request: &RequestRecord) -> bool {
        self.fault.is_applicable(request.method)
            && request.key.starts_with(&self.key_prefix)
            && (self.callers.is_empty() || self.callers.contains(&request.caller))
            && (self.methods.is_empty() || self.methods.contains(&request.method))
    }
}

/// Identifies an active [`FaultRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FaultId(u64);

struct ActiveRule {
    id: FaultId,
    rule: FaultRule,
    /// The keys that [`StoreFault::CorruptFirstGet`] has affected.
    corrupted_keys: HashSet<String>,
    removal: CancellationToken,
    _removal_guard: DropGuard,
}

pub(super) struct FaultTable {
    rules: Vec<ActiveRule>,
    rule_count: u64,
    random: SmallRng,
}

impl FaultTable {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rules: Vec::new(),
            rule_count: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub(super) fn add_rule(&mut self, rule: FaultRule) -> FaultId {
        self.rule_count += 1;
        let (id, removal) = (FaultId(self.rule_count), CancellationToken::new());
        self.rules.push(ActiveRule {
            id,
            rule,
            corrupted_keys: HashSet::new(),
            _removal_guard: removal.clone().drop_guard(),
            removal,
        });
        id
    }

    pub(super) fn retain_rules(&mut self, is_retained: impl Fn(FaultId) -> bool) {
        self.rules.retain(|active| is_retained(active.id));
    }

    /// Returns the faults of `request`, each with a token that its removal cancels.
    pub(super) fn draw_faults(
        &mut self,
        request: &RequestRecord,
    ) -> Vec<(StoreFault, CancellationToken)> {
        self.rules
            .iter_mut()
            .filter_map(|active| {
                let is_drawn = active.rule.is_match(request)
                    && self.random.random::<f64>() < active.rule.probability
                    && (active.rule.fault != StoreFault::CorruptFirstGet
                        || active.corrupted_keys.insert(request.key.clone()));
                is_drawn.then(|| (active.rule.fault, active.removal.clone()))
            })
            .collect()
    }
}
