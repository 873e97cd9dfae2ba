//! `walbroker load`: offers a scenario's load to a running cluster.

use std::path::PathBuf;

use walbroker_client::ClientSettings;
use walbroker_harness::runner;
use walbroker_proto::TransportSettings;
use walbroker_remote_store::StoreSettings;

use super::scenario::ScenarioArguments;
use crate::runtime::run_parallel;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Where to record the histories for `walbroker check`
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: PathBuf,
    #[command(flatten)]
    store: StoreSettings,
    #[command(flatten)]
    transport: TransportSettings,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let settings = arguments
        .scenario
        .build_settings(arguments.evidence_directory)?;
    let client = ClientSettings {
        transport: arguments.transport,
        ..ClientSettings::new(arguments.store)
    };
    run_parallel(runner::run_load(settings, client))
}
