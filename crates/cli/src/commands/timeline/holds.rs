//! `timeline hold`.

use serde_json::json;
use walbroker_catalog::{CatalogError, Hold};
use walbroker_core::Lsn;

use super::TimelineArguments;
use crate::gateways::{GatewayAddresses, Route};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Keep the log from an LSN on; a hold of this name at or below it stays as it is
    Create(PositionArguments),
    /// Give up the log below an LSN; a hold moves neither back nor above the end of the log
    Advance(PositionArguments),
    /// End a hold
    Release(HoldArguments),
}

#[derive(clap::Args)]
pub(crate) struct HoldArguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Name of the hold: up to 64 letters, digits, '.', '_' and '-'
    name: String,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

#[derive(clap::Args)]
pub(crate) struct PositionArguments {
    #[command(flatten)]
    hold: HoldArguments,
    /// LSN of the first byte to keep
    #[arg(long, value_name = "LSN")]
    lsn: Lsn,
}

impl HoldArguments {
    async fn connect_client(&self) -> anyhow::Result<Route> {
        self.gateways.connect_route(&self.target.client).await
    }

    async fn find_hold(&self, route: &Route) -> anyhow::Result<Hold> {
        let (timeline, name) = (self.target.timeline, self.name.clone());
        let holds = match route {
            Route::Gateway(client) => {
                let holds = client.describe_timeline(timeline).await?.holds;
                holds.into_iter().map(Hold::from).collect()
            }
            Route::Direct(client) => {
                client.find_timeline(timeline).await?;
                let catalog = client.get_catalog_client().refresh_catalog().await?;
                catalog.list_holds(timeline)
            }
        };
        let hold = holds.into_iter().find(|hold| hold.name == name);
        Ok(hold.ok_or(CatalogError::UnknownHold { timeline, name })?)
    }

    fn print_hold(&self, hold: &Hold) -> anyhow::Result<()> {
        self.target.output.print_value(hold, |hold| {
            format!("hold {} keeps the log from LSN {}", hold.name, hold.lsn)
        })
    }
}

pub(super) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(arguments) => create_hold(arguments.hold, arguments.lsn).await,
        Command::Advance(arguments) => advance_hold(arguments.hold, arguments.lsn).await,
        Command::Release(arguments) => release_hold(arguments).await,
    }
}

async fn create_hold(arguments: HoldArguments, lsn: Lsn) -> anyhow::Result<()> {
    let (timeline, name) = (arguments.target.timeline, &arguments.name);
    arguments.print_hold(&match arguments.connect_client().await? {
        Route::Gateway(client) => client.create_hold(timeline, name, lsn).await?,
        Route::Direct(client) => client.create_hold(timeline, name, lsn).await?,
    })
}

async fn advance_hold(arguments: HoldArguments, lsn: Lsn) -> anyhow::Result<()> {
    let (route, timeline) = (arguments.connect_client().await?, arguments.target.timeline);
    let hold = arguments.find_hold(&route).await?;
    arguments.print_hold(&match route {
        Route::Gateway(client) => client.advance_hold(timeline, &hold, lsn).await?,
        Route::Direct(client) => client.advance_hold(timeline, &hold, lsn).await?,
    })
}

async fn release_hold(arguments: HoldArguments) -> anyhow::Result<()> {
    let (route, timeline) = (arguments.connect_client().await?, arguments.target.timeline);
    let hold = arguments.find_hold(&route).await?;
    match route {
        Route::Gateway(client) => client.release_hold(timeline, &hold).await?,
        Route::Direct(client) => client.release_hold(timeline, &hold).await?,
    }
    let message = format!("released hold {}", hold.name);
    let output = &arguments.target.output;
    output.print_value(&json!({"released": hold}), |_| message)
}
