//! `walbroker timeline`: manages, writes, reads and inspects timelines.

mod branch;
mod catalog;
mod data;
mod deletion;
mod diagnosis;
mod expiry;
mod holds;
mod postgres_writer;
mod repair;
mod status;
mod time;
mod top;
mod watch;

use walbroker_client::ClientSettings;
use walbroker_core::TimelineId;

pub(super) use data::{append_input, open_input};

use crate::output::OutputArguments;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create timelines and print their ids
    Create(catalog::CreateArguments),
    /// Create a timeline that begins with the committed log of another, and print its id
    Branch(branch::Arguments),
    /// List the timelines with their replicas and page servers
    List(catalog::ListArguments),
    /// Append bytes and wait for their commit; this fences the timeline's current writer
    Append(data::AppendArguments),
    /// Print committed bytes, trimmed ones included
    Read(data::ReadArguments),
    /// Print where the committed log ended at a past time
    Lsn(time::Arguments),
    /// Show the health, each replica's positions, the leases, and what holds back progress
    Status(status::Arguments),
    /// Print progress reports as the broker delivers them, until Ctrl-C
    Watch(watch::Arguments),
    /// Move timelines to another external consumer, or to none; this fences the current one
    SetConsumer(catalog::SetConsumerArguments),
    /// Create, advance or release a named hold, which keeps the log from an LSN on
    #[command(subcommand)]
    Hold(holds::Command),
    /// Give up the log below an LSN and delete its segments, irreversibly
    Expire(expiry::Arguments),
    /// Delete timelines and all their data that no branch reads, irreversibly
    Delete(deletion::Arguments),
    /// List the timelines or tenants that retain, lag or write the most
    Top(top::Arguments),
    /// Resume timelines that have stopped because their replicas may lack committed bytes
    Repair(repair::Arguments),
}

// The arguments of every command that acts on one timeline.
#[derive(clap::Args)]
pub(super) struct TimelineArguments {
    /// Id of the timeline: 32 hexadecimal digits
    pub(super) timeline: TimelineId,
    #[command(flatten)]
    pub(super) client: ClientSettings,
    #[command(flatten)]
    pub(super) output: OutputArguments,
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(arguments) => catalog::create_timelines(arguments).await,
        Command::Branch(arguments) => branch::create_branch(arguments).await,
        Command::List(arguments) => catalog::list_timelines(arguments).await,
        Command::Append(arguments) => data::append_data(arguments).await,
        Command::Read(arguments) => data::read_data(arguments).await,
        Command::Lsn(arguments) => time::print_lsn(arguments).await,
        Command::Status(arguments) => status::print_status(arguments).await,
        Command::Watch(arguments) => watch::watch_timelines(arguments).await,
        Command::SetConsumer(arguments) => catalog::set_consumer(arguments).await,
        Command::Hold(command) => holds::run_command(command).await,
        Command::Expire(arguments) => expiry::expire_log(arguments).await,
        Command::Delete(arguments) => deletion::delete_timelines(arguments).await,
        Command::Repair(arguments) => repair::repair_timeline(arguments).await,
        Command::Top(arguments) => top::print_ranking(arguments).await,
    }
}
