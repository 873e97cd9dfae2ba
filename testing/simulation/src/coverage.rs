//! Counters that show which paths a run has reached.

use std::collections::BTreeMap;
use std::fmt;

/// How often each named path was reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, u64>);

impl Coverage {
    /// Returns the count of `name`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn count_path(&mut self, name: &str) {
        self.add_count(name, 1);
    }

    /// Counts `prefix.Variant` for an enum value.
    pub(crate) fn count_variant(&mut self, prefix: &str, value: &impl fmt::Debug) {
        let text = format!("{prefix}.{value:?}");
        self.count_path(text.split([' ', '(']).next().unwrap_or_default());
    }

    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.0.insert(name.to_owned(), count)),
        }
    }

    pub(crate) fn merge_counts(&mut self, other: &Self) {
        for (name, &count) in &other.0 {
            self.add_count(name, count);
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|(name, count)| writeln!(formatter, "{count:>12} {name}"))
    }
}
