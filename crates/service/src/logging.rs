//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::log_limit::WarningLimit;

/// The encoding of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Installs the process-wide log subscriber. Calls after the first have no effect.
pub fn initialize_logging(format: LogFormat, filter: Targets) {
    let layer = tracing_subscriber::fmt::layer().with_writer(stderr);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // Tests run several nodes in one process, and these share the first subscriber.
    let _ = tracing_subscriber::registry()
        .with(layer)
        .with(WarningLimit::default())
        .with(filter)
        .try_init();
}

/// Parses a filter. `Targets` alone would take a misspelled level for a module and log nothing.
pub(crate) fn parse_filter(text: &str) -> anyhow::Result<Targets> {
    for directive in text.split(',').filter(|directive| !directive.contains('=')) {
        directive.parse::<LevelFilter>()?;
    }
    Ok(text.parse()?)
}
