//! The `walbroker postgres` commands that need no server: `list`, `remove` and `backup`.

use std::path::PathBuf;

use bytesize::ByteSize;
use walbroker_client::{Client, ClientSettings};
use walbroker_postgres::{DatabaseReference, DatabaseStatus, format_lsn};

use crate::output::{OutputArguments, format_optional, format_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show each named database's state, writer, lag, restorable WAL and recorded backups
    List {
        /// Names of databases [default: all]
        names: Vec<String>,
        #[command(flatten)]
        client: ClientSettings,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Make the gateways stop ingesting a database, which keeps its name and its WAL
    Remove {
        name: String,
        #[command(flatten)]
        client: ClientSettings,
    },
    /// Keep the WAL that a base backup needs, whatever the retention policy
    RecordBackup {
        #[command(flatten)]
        backup: BackupArguments,
        /// The backup, or a directory with its files backup_label and walbroker_timelines or global/pg_control, and with backup_manifest if it has one
        directory: PathBuf,
    },
    /// Let the WAL of a recorded backup expire
    ReleaseBackup(BackupArguments),
}

#[derive(clap::Args)]
pub(crate) struct BackupArguments {
    /// The database's name, or any of its timelines
    database: DatabaseReference,
    /// Identifies the backup: up to 57 ASCII letters, digits, '.', '_' and '-'
    label: String,
    #[command(flatten)]
    client: ClientSettings,
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::List {
            names,
            client: settings,
            output,
        } => {
            let client = Client::connect_without_listing(&settings).await?;
            let databases =
                walbroker_postgres::list_databases(&client, &names, settings.timeout).await?;
            output.print_value(&databases, |databases| format_databases(databases))?;
        }
        Command::Remove { name, client } => {
            let client = Client::connect_without_listing(&client).await?;
            walbroker_postgres::detach_database(&client, &name, None).await?;
        }
        Command::RecordBackup { backup, directory } => {
            let client = Client::connect_without_listing(&backup.client).await?;
            let timeline = backup.database.find_timeline(&client).await?;
            let (label, timeout) = (&backup.label, backup.client.timeout);
            walbroker_postgres::record_backup(&client, timeline, label, &directory, timeout)
                .await?;
        }
        Command::ReleaseBackup(backup) => {
            let client = Client::connect_without_listing(&backup.client).await?;
            let timeline = backup.database.find_timeline(&client).await?;
            walbroker_postgres::release_backup(&client, timeline, &backup.label).await?;
        }
    }
    Ok(())
}

fn format_databases(databases: &[DatabaseStatus]) -> String {
    let format_row = |status: &DatabaseStatus| {
        let writer = match (status.gateway, status.lag_bytes) {
            (Some(id), _) => format!("gateway {id}"),
            (None, Some(_)) => "ingest".to_owned(),
            (None, None) => "-".to_owned(),
        };
        let labels = Vec::from_iter(status.backups.iter().map(|hold| hold.name.as_str()));
        [
            status.database.name.clone(),
            status.tenant.to_string(),
            status.database.timeline.to_string(),
            status.state.to_owned(),
            writer,
            format_optional(status.lag_bytes.map(ByteSize)),
            format_lsn(status.start_lsn),
            format_optional(status.commit_lsn.map(format_lsn)),
            format_optional((!labels.is_empty()).then(|| labels.join(","))),
        ]
        .join("\t")
    };
    let header = "NAME\tTENANT\tTIMELINE\tSTATE\tWRITER\tLAG\tWAL FROM\tWAL TO\tBACKUPS";
    let errors = databases.iter().filter_map(|status| {
        Some(format!(
            "\n{}: {}",
            status.database.name,
            status.error.as_ref()?.escape_debug()
        ))
    });
    let abandoned_backups = databases.iter().flat_map(|status| {
        status.abandoned_backups.iter().map(|backup| {
            format!(
                "\n{}: backup {} does not recover to the current timeline: release it",
                status.database.name, backup.name
            )
        })
    });
    let notes = String::from_iter(errors.chain(abandoned_backups));
    format_table(header, databases.iter().map(format_row)) + &notes
}
