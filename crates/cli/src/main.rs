//! The `walbroker` binary: every node, client command and test tool.

mod brokers;
mod commands;
mod output;
mod runtime;

use std::process::ExitCode;

use walbroker_service::{SettingsError, load_settings};

/// A replicated write-ahead log service with a soft-state progress broker
#[derive(clap::Parser)]
#[command(name = "walbroker", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let result = match load_settings::<Arguments>(std::env::args_os()) {
        Ok(arguments) => commands::run_command(arguments.command),
        Err(SettingsError::Arguments(error)) => error.exit(),
        Err(error) => Err(error.into()),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
