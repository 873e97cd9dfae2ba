//! `walbroker scenario`: runs a scenario, and supports runs across machines.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use walbroker_harness::load::{WriterProcessSettings, run_writer};
use walbroker_harness::runner::{self, EVIDENCE_DIRECTORY, RecordingStore, RunSettings};
use walbroker_harness::scenario::{Scenario, apply_overrides, read_scenario_file};
use walbroker_harness::store_service::{StoreLatency, StoreServiceSettings, route_requests};
use walbroker_proto::{Transport, TransportSettings};
use walbroker_service::listen_for_shutdown;

use super::check::ReportArguments;
use crate::runtime::{run_client, run_parallel};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a scenario on local processes and check its history
    Run(RunArguments),
    /// Serve the bucket s3://walbroker, and record its requests. The objects end with the process
    Store(StoreArguments),
    /// Receive audit files from `scenario forward`, on the machine of `walbroker load`
    Collect(CollectArguments),
    /// Send this machine's audit files and clock samples to `scenario collect`
    Forward(ForwardArguments),
    /// Present several `scenario store` services to this machine as one bucket
    Route {
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
        listen: SocketAddr,
        /// The services, in the same order on every machine
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
        stores: Vec<String>,
    },
    /// Offer one machine's part of a load that needs several
    #[command(subcommand)]
    Share(Box<super::share::Command>),
    #[command(hide = true)]
    Writer(WriterProcessSettings),
}

#[derive(clap::Args)]
pub(crate) struct ScenarioArguments {
    /// The scenario, in TOML
    file: PathBuf,
    /// Override a key of the scenario, such as `seed=7` or `classes.hot.rate=50`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct RunArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Keep data, logs and evidence here [default: a temporary directory, kept after a failure]
    #[arg(long)]
    directory: Option<PathBuf>,
    #[command(flatten)]
    output: ReportArguments,
}

#[derive(clap::Args)]
#[command(
    after_help = "Clients need the AWS_SECRET_ACCESS_KEY of this process, and any AWS_ACCESS_KEY_ID."
)]
pub(crate) struct StoreArguments {
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Where to keep the objects
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The size of the objects to keep in memory instead [default: an eighth of the machine]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<bytesize::ByteSize>,
    /// Where to record the requests
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: PathBuf,
    #[command(flatten)]
    latency: StoreLatency,
}

#[derive(clap::Args)]
pub(crate) struct CollectArguments {
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9001")]
    listen: SocketAddr,
    /// The directory that `walbroker load` also writes to
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: PathBuf,
    #[command(flatten)]
    transport: TransportSettings,
}

#[derive(clap::Args)]
pub(crate) struct ForwardArguments {
    /// The address of `scenario collect`
    #[arg(long, value_name = "HOST:PORT")]
    collector: String,
    /// The directory of this machine's --event-log and --applied-log files
    #[arg(long, value_name = "DIRECTORY")]
    evidence_directory: PathBuf,
    #[command(flatten)]
    transport: TransportSettings,
}

impl ScenarioArguments {
    pub(crate) fn build_settings(&self, directory: PathBuf) -> anyhow::Result<RunSettings> {
        let path = self.file.display();
        let text = read_scenario_file(&self.file)
            .and_then(|text| apply_overrides(&text, &self.overrides))
            .and_then(|text| Scenario::parse_text(&text).map(|_| text));
        Ok(RunSettings {
            binary: std::env::current_exe()?,
            directory,
            scenario_text: text.with_context(|| format!("invalid scenario {path}"))?,
            report_progress: |message| eprintln!("{message}"),
            totals_interval: None,
        })
    }
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run(arguments) => run_scenario(arguments),
        Command::Store(arguments) => run_client(serve_store(arguments)),
        Command::Collect(arguments) => run_parallel(async {
            let transport = Transport::new(&arguments.transport)?;
            let listener = transport.bind_listener(arguments.listen).await?;
            runner::collect_evidence(transport, listener, arguments.evidence_directory).await
        }),
        Command::Forward(arguments) => run_client(async {
            runner::forward_evidence(
                &Transport::new(&arguments.transport)?,
                &arguments.collector,
                &arguments.evidence_directory,
            )
            .await
        }),
        Command::Route { listen, stores } => run_client(async {
            route_requests(tokio::net::TcpListener::bind(listen).await?, stores).await
        }),
        Command::Share(command) => super::share::run_command(*command),
        Command::Writer(settings) => run_client(run_writer(settings)),
    }
}

fn run_scenario(arguments: RunArguments) -> anyhow::Result<()> {
    let mut temporary_directory = tempfile::Builder::new()
        .prefix("walbroker-scenario-")
        .tempdir()?;
    let directory = arguments
        .directory
        .unwrap_or_else(|| temporary_directory.path().to_owned());
    let settings = arguments.scenario.build_settings(directory.clone())?;
    arguments.output.truncate_files()?;
    let mut run_result = None;
    run_parallel(async {
        run_result = listen_for_shutdown()?
            .run_until_cancelled(runner::run_scenario(settings))
            .await;
        Ok(())
    })?;
    let result = run_result.ok_or(anyhow!("interrupted"))?.and_then(|()| {
        eprintln!("checking the evidence");
        arguments
            .output
            .check_evidence(&directory.join(EVIDENCE_DIRECTORY), &[])
    });
    if result.is_err() {
        temporary_directory.disable_cleanup(temporary_directory.path() == directory);
        eprintln!("the run's files are in {}", directory.display());
    }
    result
}

async fn serve_store(arguments: StoreArguments) -> anyhow::Result<()> {
    arguments.latency.validate_percentiles()?;
    let settings = StoreServiceSettings {
        latency: arguments.latency,
        listen: arguments.listen,
        memory_limit: arguments.memory_limit.map(|limit| limit.0),
        secret_access_key: std::env::var("AWS_SECRET_ACCESS_KEY")
            .context("AWS_SECRET_ACCESS_KEY is not set")?,
        ..StoreServiceSettings::new(arguments.data_directory)
    };
    let shutdown = listen_for_shutdown()?;
    let store = RecordingStore::start(settings, &arguments.evidence_directory)?;
    eprintln!(
        "serving --store s3://walbroker --store-endpoint http://{}",
        store.service.get_address()
    );
    while !shutdown.is_cancelled() {
        tokio::time::sleep(Duration::from_millis(100)).await;
        store.write_records()?;
    }
    Ok(())
}
