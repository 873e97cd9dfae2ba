//! The form of a scenario that the writer processes of another release can parse.

use anyhow::Result;
use toml::{Table, Value};

const TOP_LEVEL_KEYS: [&str; 8] = [
    "seed",
    "duration",
    "warmup",
    "convergence_timeout",
    "fleet",
    "load",
    "classes",
    "surges",
];
const FLEET_KEYS: [&str; 3] = ["log_nodes", "racks", "segment_size"];

/// Keys of a class that only the coordinator and the checker use.
const COORDINATOR_CLASS_KEYS: [&str; 3] = ["allow_overflow", "tenant", "writers"];

/// Reduces the scenario `text` to what determines the load, because unknown keys are refused.
pub(crate) fn build_writer_text(text: &str) -> Result<String> {
    let mut table: Table = text.parse()?;
    table.retain(|key, _| TOP_LEVEL_KEYS.contains(&key));
    if let Some(Value::Table(fleet)) = table.get_mut("fleet") {
        fleet.retain(|key, _| FLEET_KEYS.contains(&key));
    }
    if let Some(Value::Table(classes)) = table.get_mut("classes") {
        for class in classes
            .iter_mut()
            .filter_map(|(_, class)| class.as_table_mut())
        {
            class.retain(|key, _| !COORDINATOR_CLASS_KEYS.contains(&key));
        }
    }
    Ok(table.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writer_text_keeps_the_load_and_nothing_else() {
        let text = "probed_timelines = 5
            fleet = { segment_size = '4KiB', writer_binary = 'old' }
            classes.a = { rate = 7, tenant = 2 }
            expect.calm_stall_p99_ms.max = 1";
        let expected: Table = "fleet.segment_size = '4KiB'\nclasses.a.rate = 7"
            .parse()
            .unwrap();
        assert_eq!(build_writer_text(text).unwrap().parse(), Ok(expected));
    }
}
