//! Exhaustive model checks of [`walbroker_core::rules`] and of the consumer.
//!
//! Each model can also run with one rule removed, and must then find a violation.

mod delegation;
mod lease;
mod replication;
mod streaming;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state of `model`, or stops at the first violation.
fn check_model<M>(model: M) -> impl Checker<M>
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let thread_count = std::thread::available_parallelism().unwrap().get().min(4);
    let checker = model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!(
        "{:?}: {} states",
        checker.model(),
        checker.unique_state_count()
    );
    checker
}

fn has_violation<M: Model<State: Clone + PartialEq, Action: Clone + PartialEq>>(
    checker: &impl Checker<M>,
) -> bool {
    let mut properties = checker.model().properties().into_iter();
    properties.any(|property| {
        property.expectation == stateright::Expectation::Always
            && checker.discoveries().contains_key(property.name)
    })
}
