//! One module per command.

#[derive(clap::Subcommand)]
pub(crate) enum Command {}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}
