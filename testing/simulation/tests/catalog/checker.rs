//! Sends requests, and judges the answers and the applied batches by the original store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::chain::{ChainError, CommitOutcome, RequestNumber};
use walbroker_catalog::{Batch, Change, Proposal};

use crate::world::{ORIGINAL_STORE, ProcessId, World};

#[derive(Default)]
pub(crate) struct Checker {
    /// A node and a client that both use the copy. The node cannot know better than to apply the
    /// client's batches, so only their effect on the others is checked.
    pub(crate) excused_indexes: Vec<usize>,
    /// Whether no fault has occurred.
    pub(crate) is_calm: bool,
    proposals: BTreeMap<RequestNumber, (ProcessId, Arc<Proposal>)>,
    /// The length of the chain at each request, or zero if the process has used the copy.
    confirmations: BTreeMap<RequestNumber, (ProcessId, u64)>,
    rejected_ids: BTreeSet<u128>,
    pub(crate) answered_ids: BTreeSet<u128>,
    relayed_versions: BTreeSet<(ProcessId, u64)>,
}

impl Checker {
    pub(crate) fn is_registering(&self, process: ProcessId) -> bool {
        self.proposals.values().any(|(receiver, proposal)| {
            *receiver == process && matches!(proposal.changes[..], [Change::RegisterNode(_)])
        })
    }

    /// A process on a copy cannot see the end of the chain.
    pub(crate) fn excuse_confirmations(&mut self, index: usize) {
        for (process, version) in self.confirmations.values_mut() {
            *version *= u64::from(process.index != index);
        }
    }
}

impl World {
    pub(crate) fn send_proposal(&mut self, index: usize, proposal: Arc<Proposal>) {
        let (process, request) = (self.processes[index].id, self.generate_number());
        self.checker
            .proposals
            .insert(request, (process, proposal.clone()));
        self.schedule_input(Duration::ZERO, process, move |chain, _| {
            chain.add_proposal(request, proposal)
        });
    }

    pub(crate) fn send_confirmation(&mut self, index: usize) {
        let (process, request) = (self.processes[index].id, self.generate_number());
        let version = self.stores[ORIGINAL_STORE].len() as u64;
        self.checker
            .confirmations
            .insert(request, (process, version));
        if self.processes[index].store != ORIGINAL_STORE {
            self.checker.excuse_confirmations(index);
        }
        self.schedule_input(Duration::ZERO, process, move |chain, _| {
            chain.confirm_head(request, false)
        });
    }

    pub(crate) fn is_checked(&self, index: usize) -> bool {
        !self.processes[index].is_foreign && !self.checker.excused_indexes.contains(&index)
    }

    fn is_stored(&self, batch: &Batch) -> bool {
        let stored = self.stores[ORIGINAL_STORE].get(&batch.version.0);
        stored.is_some_and(|stored| *stored.batch == *batch)
    }

    pub(crate) fn check_application(&mut self, process: ProcessId, batch: &Batch) {
        self.paths
            .extend((batch.version > batch.base_version.next()).then_some("skipped"));
        // A snapshot, or a fold of pending batches, is applied as the difference of two versions.
        let is_difference = || {
            let [base, catalog] =
                [batch.base_version, batch.version].map(|version| self.build_catalog(version.0));
            *batch == catalog.compute_batch(&base)
        };
        assert!(
            self.is_stored(batch) || !self.is_checked(process.index) || is_difference(),
            "an applied batch is not in the store: version {} in process {}",
            batch.version,
            process.index
        );
    }

    pub(crate) fn check_refusal(&mut self, process: ProcessId) {
        self.paths.insert("fork_refused");
        assert!(
            !self.checker.excused_indexes.is_empty(),
            "process {} has refused a relayed batch",
            process.index
        );
    }

    pub(crate) fn check_relay(&mut self, receiver: ProcessId, batch: &Batch) {
        self.paths.insert("relayed");
        let is_first = self
            .checker
            .relayed_versions
            .insert((receiver, batch.version.0));
        assert!(
            is_first || !self.checker.is_calm,
            "a batch was relayed twice to process {}",
            receiver.index
        );
    }

    pub(crate) fn check_confirmation(
        &mut self,
        process: ProcessId,
        request: RequestNumber,
        is_confirmed: bool,
    ) {
        let (_, expected) = self.checker.confirmations.remove(&request).unwrap();
        assert!(
            is_confirmed || !self.checker.is_calm,
            "a confirmation has failed without a fault"
        );
        if is_confirmed && self.is_checked(process.index) {
            self.paths.insert("confirmed");
            let version = self.processes[process.index]
                .chain
                .get_head()
                .get_version()
                .0;
            assert!(
                version >= expected,
                "a confirmed head is stale: version {version} of {expected}"
            );
        }
    }

    pub(crate) fn check_decision(
        &mut self,
        process: ProcessId,
        request: RequestNumber,
        result: Result<Option<CommitOutcome>, ChainError>,
    ) {
        let (_, proposal) = self.checker.proposals.remove(&request).unwrap();
        if !self.is_checked(process.index) {
            return;
        }
        let (path, is_rejected) = match &result {
            Ok(Some(CommitOutcome::Applied(batch))) => {
                assert!(
                    self.is_stored(batch) && batch.request_ids.contains(&proposal.id),
                    "an acknowledged proposal is not in the store: {proposal:?}"
                );
                ("applied", false)
            }
            Ok(Some(CommitOutcome::Unchanged(_))) => ("unchanged", true),
            Ok(Some(CommitOutcome::Conflict(_))) => ("conflict", true),
            Err(ChainError::Refused(_)) => ("refused", true),
            Ok(None) => {
                self.send_proposal(process.index, proposal.clone());
                ("lost_race", false)
            }
            Err(ChainError::InvalidBase { .. }) => ("invalid_base", false),
            Err(error) if self.checker.is_calm => {
                panic!("a commit has failed without a fault: {error}")
            }
            Err(ChainError::Unverified(_)) => ("unverified", false),
            Err(ChainError::Diverged(_)) => ("diverged", false),
            Err(_) => ("failed", false),
        };
        self.paths.insert(path);
        self.checker
            .rejected_ids
            .extend(is_rejected.then_some(proposal.id));
        if is_rejected || matches!(result, Ok(Some(_))) {
            self.checker.answered_ids.insert(proposal.id);
        }
    }

    /// Expects that all faults have ended some time ago.
    pub(crate) fn check_final_state(&self) {
        let (mut applied_ids, mut last_id) = (BTreeSet::new(), None);
        for (stored, version) in self.stores[ORIGINAL_STORE].values().zip(1..) {
            let batch = &stored.batch;
            assert!(
                batch.version.0 == version && batch.predecessor == last_id,
                "the stored chain is broken at version {version}"
            );
            last_id = batch.id;
            for id in &batch.request_ids {
                assert!(applied_ids.insert(id), "a proposal was applied twice: {id}");
                assert!(
                    !self.checker.rejected_ids.contains(id),
                    "a rejected proposal was applied: {id}"
                );
            }
        }
        let proposals = self.checker.proposals.values().map(|(process, _)| process);
        for process in proposals.chain(
            self.checker
                .confirmations
                .values()
                .map(|(process, _)| process),
        ) {
            assert!(
                self.processes[process.index].id != *process,
                "a request has no answer in process {}",
                process.index
            );
        }
        for (index, process) in self.processes.iter().enumerate() {
            let is_current = process.chain.get_head().get_batch_id() == last_id;
            assert!(
                is_current || !self.is_checked(index),
                "the head has not converged in process {index}"
            );
        }
    }
}
