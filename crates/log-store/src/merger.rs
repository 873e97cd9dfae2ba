//! Merges runs on a thread of its own, so that no checkpoint, and thus no batch, waits for a merge.

use std::sync::Arc;

use crate::StoreError;
use crate::block::{BLOCK_SIZE, PAYLOAD_SIZE};
use crate::index::Selector;
use crate::policy::{MergePlan, plan_merge};
use crate::run_writer::{RunTarget, write_run};
use crate::shared::Shared;
use crate::timeline::{Copier, Location};

pub(crate) struct Merger {
    shared: Arc<Shared>,
    is_paced: bool,
    /// The merges in progress and their output runs. A lower tier preempts a higher one.
    merges: Vec<(MergePlan, u64)>,
}

impl Merger {
    pub(crate) fn new(shared: Arc<Shared>, is_paced: bool) -> Self {
        Self {
            shared,
            is_paced,
            merges: Vec::new(),
        }
    }

    /// Writes one file of a merge, which the next checkpoint adds to the durable index. Returns
    /// false if no merge is due.
    pub(crate) fn run_step(&mut self) -> Result<bool, StoreError> {
        let result = self.advance_merge();
        self.shared.state.lock().merge_inputs.clear();
        self.shared.update_merge_backlog();
        self.shared.finish_step(result)
    }

    fn advance_merge(&mut self) -> Result<bool, StoreError> {
        let shared = &*self.shared;
        let state = shared.state.lock();
        state.check_failure()?;
        if state.is_awaiting_repair() {
            return Ok(false);
        }
        let index = state.index.clone_files();
        drop(state);
        let tier_limit = self
            .merges
            .last()
            .map_or(u8::MAX, |(plan, _)| plan.output_tier - 1);
        if let Some(plan) = plan_merge(&index, &shared.limits, tier_limit) {
            self.merges.push((plan, shared.allocate_number()));
        }
        let Some(&(ref plan, run)) = self.merges.last() else {
            return Ok(false);
        };
        shared.state.lock().merge_inputs.clone_from(&plan.inputs);
        let is_selected =
            |location| matches!(location, Location::File(id) if plan.inputs.contains(&id));
        let max_bytes = shared.limits.file_size / BLOCK_SIZE as u64 * PAYLOAD_SIZE as u64;
        let mut selector = Selector::new(is_selected, max_bytes);
        shared.visit_timelines(|id, timeline| {
            timeline.begin_relocation(Copier::Merge);
            selector.select_extents(id, timeline)
        });
        let selections = selector.selections;
        if selections.is_empty() {
            self.merges.pop();
            return Ok(true);
        }
        let extents = selections.iter().flat_map(|selection| &selection.extents);
        let selected_files = extents
            .filter_map(|extent| extent.location.to_file())
            .collect();
        shared.state.lock().merge_inputs = selected_files;
        let target = RunTarget {
            copier: Copier::Merge,
            run,
            tier: plan.output_tier,
            is_paced: self.is_paced,
        };
        let relocation = write_run(shared, &selections, &Default::default(), target)?;
        shared.apply_relocation(&relocation);
        Ok(true)
    }
}
