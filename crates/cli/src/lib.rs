//! The commands of the `walbroker` binary: every node, client command and test tool.
//!
//! The default feature `harness` adds `demo`, `scenario`, `bench`, `load` and `check`.

mod allocator;
mod brokers;
mod catalog;
mod commands;
mod gateways;
mod health;
mod output;
mod runtime;

use std::process::ExitCode;

use walbroker_catalog::registration::AdmissionError;
use walbroker_service::{SettingsError, load_settings};

use crate::commands::{find_restore_exit_code, is_restore_answer};

/// A replicated write-ahead log service with a soft-state progress broker
#[derive(clap::Parser)]
#[command(name = "walbroker", bin_name = "walbroker", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

/// The node's id belongs to another process, so a supervisor need not restart it.
const ID_CONFLICT_EXIT_CODE: u8 = 3;

/// Runs the command that the arguments of the process name.
pub fn run_main() -> ExitCode {
    // Logs, pages, keys and evidence are private, whatever the caller's umask.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    allocator::limit_system_arenas();
    if walbroker_local_cluster::bind_to_supervisor().is_err() {
        eprintln!("error: the supervising process has exited");
        return ExitCode::FAILURE;
    }
    let result = match load_settings::<Arguments>(std::env::args_os()) {
        Ok(arguments) => commands::run_command(arguments.command),
        Err(SettingsError::Arguments(error)) => {
            _ = error.print();
            let exit_code = ExitCode::from(error.exit_code() as u8);
            return find_restore_exit_code(&error.into()).unwrap_or(exit_code);
        }
        Err(error) => Err(error.into()),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            let prefix = if is_restore_answer(&error) {
                ""
            } else {
                "error: "
            };
            eprintln!("{prefix}{error:#}");
            if (error.downcast_ref()).is_some_and(AdmissionError::is_id_conflict) {
                return ExitCode::from(ID_CONFLICT_EXIT_CODE);
            }
            if error.is::<health::Unhealthy>() {
                return ExitCode::from(health::Unhealthy::EXIT_CODE);
            }
            find_restore_exit_code(&error).unwrap_or(ExitCode::FAILURE)
        }
    }
}
