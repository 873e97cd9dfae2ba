//! `walbroker postgres`

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use backon::{ConstantBuilder, Retryable};
use clap::builder::BoolishValueParser;
use walbroker_catalog::ConsumerSpec;
use walbroker_client::{Client, ClientSettings};
use walbroker_core::TimelineId;
use walbroker_postgres::{
    DatabaseReference, PostgresError, PrefetchDirectory, PrimarySettings, TimelineSettings,
    WalFile, format_lsn, initialize_database, read_wal_file, require_confirmed_denial,
    require_no_streaming,
};
use walbroker_service::{LogFormat, initialize_logging, listen_for_shutdown};

use crate::brokers::BrokerAddresses;
use crate::output::OutputArguments;
use crate::runtime::{run_client, run_parallel};

/// PostgreSQL aborts recovery only for an exit code above 125.
const FATAL_RESTORE_CODE: u8 = 200;

/// PostgreSQL treats this like 1, and then reads the file from `pg_wal`.
const UNARCHIVED_FILE_CODE: u8 = 10;

const PREFETCH_VARIABLE: &str = "WALBROKER_PREFETCH";

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a timeline and a replication slot for a primary, and print the timeline's id
    ///
    /// With --name, the gateways ingest its WAL, and the command can be repeated. The timeline of a promoted
    /// server is linked to its predecessor, which must be fenced.
    Init(InitArguments),
    /// Write one primary's WAL into its timeline, instead of a gateway
    Ingest(IngestArguments),
    /// Fetch one WAL file, as restore_command
    ///
    /// The exit code is 1 only if the file is beyond the end of the log, and 10 if it was written to pg_wal
    /// because archive_mode is always. After any failure it is 200,
    /// which makes PostgreSQL abort recovery instead of ending it early.
    RestoreWal(RestoreArguments),
    /// Report a standby's restart point as durable, as archive_cleanup_command
    ReportDurable(ReportArguments),
    /// Seal a timeline permanently, so that its primary confirms no further commit, and print its end
    Fence(FenceArguments),
    /// Seal a timeline, promote a standby once it has replayed all of it, and print the new timeline's id
    Failover(FailoverArguments),
    #[command(flatten)]
    Databases(super::postgres_databases::Command),
}

#[derive(clap::Args)]
pub(crate) struct InitArguments {
    /// The database's name, which stays the same through failovers
    #[arg(long)]
    name: Option<String>,
    /// The gateways with this pg_pool ingest the database [default: its current pool, or else default]
    #[arg(long, value_name = "NAME", requires = "name")]
    pool: Option<String>,
    /// No gateway ingests the database, because you run `postgres ingest`
    #[arg(long, requires = "name", conflicts_with = "pool")]
    no_gateway: bool,
    #[command(flatten)]
    timeline: TimelineSettings,
    #[command(flatten)]
    primary: PrimarySettings,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct IngestArguments {
    /// The database's name, or the id that `postgres init` printed
    database: DatabaseReference,
    #[command(flatten)]
    primary: PrimarySettings,
    #[command(flatten)]
    client: ClientSettings,
    /// Format of the log on standard error
    #[arg(long, value_enum, default_value_t)]
    log_format: LogFormat,
}

#[derive(clap::Args)]
pub(crate) struct RestoreArguments {
    /// The database's name, or the id that `postgres init` printed
    database: DatabaseReference,
    /// Name of the WAL file: %f
    file_name: String,
    /// Path to write it to: %p
    output_path: PathBuf,
    /// Accepts a standby with primary_conninfo. It can replay WAL that a failover abandons, and then
    /// needs pg_rewind or a new base backup
    #[arg(long, env = "WALBROKER_PG_ALLOW_STREAMING", value_parser = BoolishValueParser::new())]
    allow_streaming: bool,
    /// Prefetch the following files instead
    #[arg(long, hide = true, env = PREFETCH_VARIABLE)]
    prefetch: bool,
    #[command(flatten)]
    client: ClientSettings,
}

#[derive(clap::Args)]
pub(crate) struct ReportArguments {
    /// The database's name, or the id that `postgres init` printed
    database: DatabaseReference,
    /// Name of the WAL file with the last restart point: %r
    restart_file: String,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    client: ClientSettings,
}

#[derive(clap::Args)]
pub(crate) struct FenceArguments {
    /// The database's name, or the id that `postgres init` printed
    database: DatabaseReference,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct FailoverArguments {
    /// The database's name, or the timeline of the primary to replace
    database: DatabaseReference,
    #[command(flatten)]
    standby: PrimarySettings,
    /// Database in which the role calls pg_promote
    #[arg(long, value_name = "NAME", default_value = "postgres")]
    pg_database: String,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Debug, thiserror::Error)]
#[error("the log has no file {0}")]
struct MissingFile(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0} is incomplete or already archived, so it stays in pg_wal, where archive_mode = always does not archive it"
)]
struct UnarchivedFile(String);

/// Returns whether PostgreSQL runs this process as its `restore_command`. It inspects the raw
/// arguments, because a usage error must not look like the end of the log either.
fn is_restore_command() -> bool {
    // `%p` identifies the caller even if the subcommand is misspelled.
    let has_output_path = std::env::args_os().any(|argument| {
        let path = Path::new(&argument);
        path.ends_with("pg_wal/RECOVERYXLOG") || path.ends_with("pg_wal/RECOVERYHISTORY")
    });
    let has_argument = |expected| std::env::args_os().any(|argument| argument == expected);
    let asks_for_help = ["help", "--help", "-h"].into_iter().any(has_argument);
    has_output_path || (has_argument("restore-wal") && !asks_for_help)
}

/// Returns whether `error` is an answer that every successful recovery gets.
pub(crate) fn is_restore_answer(error: &anyhow::Error) -> bool {
    error.is::<MissingFile>() || error.is::<UnarchivedFile>()
}

/// Returns the exit code for `error` if this process is a `restore_command`.
pub(crate) fn find_restore_exit_code(error: &anyhow::Error) -> Option<ExitCode> {
    if error.is::<UnarchivedFile>() {
        return Some(UNARCHIVED_FILE_CODE.into());
    }
    (is_restore_command() && !error.is::<MissingFile>()).then_some(FATAL_RESTORE_CODE.into())
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => run_client(create_timeline(arguments)),
        Command::Ingest(arguments) => {
            initialize_logging(arguments.log_format, "info".parse()?);
            run_client(ingest_wal(arguments))
        }
        // On one thread, receiving a segment and writing the previous one would take turns.
        Command::RestoreWal(arguments) if arguments.prefetch => {
            run_parallel(restore_wal(arguments))
        }
        Command::RestoreWal(arguments) => run_client(restore_wal(arguments)),
        Command::ReportDurable(arguments) => run_client(report_durable(arguments)),
        Command::Fence(arguments) => run_client(fence_timeline(arguments)),
        Command::Failover(arguments) => run_client(fail_over(arguments)),
        Command::Databases(command) => run_client(super::postgres_databases::run_command(command)),
    }
}

async fn create_timeline(arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments {
        name,
        pool,
        no_gateway,
        timeline,
        primary,
        client,
        output,
    } = arguments;
    let client = Client::connect_without_listing(&client).await?;
    client.get_transport().require_administrator()?;
    let spec = match &name {
        Some(name) => {
            let pool = match pool {
                None if !no_gateway => Some(walbroker_postgres::find_pool(&client, name).await?),
                pool => pool,
            };
            let pool = pool.as_deref();
            let (spec, is_committed) =
                initialize_database(&client, &primary, &timeline, name, pool, None).await?;
            if !is_committed {
                eprintln!(
                    "warning: the entry of {name} is unchanged, but the catalog has not confirmed it, \
                     so a `postgres remove` that has timed out can still take effect"
                );
            }
            spec
        }
        None => walbroker_postgres::create_timeline(&client, &primary, &timeline).await?,
    };
    output.print_value(&spec, |spec| spec.id.to_string())
}

async fn fail_over(arguments: FailoverArguments) -> anyhow::Result<()> {
    let FailoverArguments {
        database,
        standby,
        pg_database,
        client: settings,
        output,
    } = arguments;
    let client = Client::connect(&settings).await?;
    let result =
        walbroker_postgres::fail_over(&client, &standby, &pg_database, &database, settings.timeout)
            .await;
    let catalog = client.get_catalog_client().get_catalog();
    client.close().await;
    let (spec, was_consumer) = result?;
    let predecessor = catalog.get_link(spec.id).map(|link| link.predecessor);
    match spec.consumer {
        _ if !was_consumer => {}
        ConsumerSpec::NONE => {
            eprintln!("note: the promoted server was the consumer, so the new timeline has none")
        }
        _ => eprintln!(
            "warning: the promoted server was the consumer. The log nodes retain all WAL until another standby runs \
             `postgres report-durable`, or you run `walbroker timeline set-consumer {} {} --no-consumer`",
            predecessor.unwrap_or(spec.id),
            spec.id
        ),
    }
    output.print_value(&spec, |spec| spec.id.to_string())
}

async fn ingest_wal(arguments: IngestArguments) -> anyhow::Result<()> {
    let connect = || connect_to_current(&arguments.client, &arguments.database);
    let (client, timeline) = retry_operation(Duration::MAX, connect).await?;
    // The main future runs only after all ready tasks. As a task, ingestion confirms a commit to the
    // primary before the writer's task announces it to three log nodes.
    let ingestion = tokio::spawn(walbroker_postgres::ingest_wal(
        client.clone(),
        arguments.primary,
        timeline,
    ));
    let result = listen_for_shutdown()?.run_until_cancelled(ingestion).await;
    client.close().await;
    result.transpose()?.transpose()?;
    Ok(())
}

/// A server runs `restore_command` in its data directory. `pg_rewind` runs it anywhere, restores to
/// `pg_wal/NAME`, and fails if a file of its target changes. It gets `pg_wal`, which has no server's files.
fn find_data_directory<'a>(file_name: &str, output_path: &'a Path) -> &'a Path {
    let is_rewind = output_path.ends_with(Path::new("pg_wal").join(file_name));
    (output_path.parent().filter(|_| is_rewind)).unwrap_or(Path::new("."))
}

async fn restore_wal(arguments: RestoreArguments) -> anyhow::Result<()> {
    let RestoreArguments {
        database,
        file_name,
        output_path,
        allow_streaming,
        prefetch,
        client: settings,
    } = arguments;
    let trusts_store = settings.offline;
    // A recovery must work from the bucket alone.
    let settings = settings.to_store_reader();
    // An unwinding panic would exit with 101, which PostgreSQL takes for a missing file.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(if prefetch {
            0
        } else {
            FATAL_RESTORE_CODE.into()
        });
    }));
    let data_directory = find_data_directory(&file_name, &output_path);
    let timeout = settings.timeout;
    let timeline = match retry_operation(timeout, || find_timeline(&settings, &database)).await {
        Err(_) if prefetch => return Ok(()),
        result => result?,
    };
    let directory = PrefetchDirectory::find(data_directory, timeline);
    if prefetch {
        // A postmaster with process id 1 would take another exit code for a crash.
        if let Some(directory) = directory
            && let Ok(client) = Client::connect_to_timeline(&settings, timeline).await
        {
            _ = directory
                .fetch_segments(&client, timeline, &file_name)
                .await;
        }
        return Ok(());
    }
    if let Some(directory) = &directory
        && directory.take_file(&file_name, &output_path)
    {
        return Ok(());
    }
    let content = retry_operation(timeout, || async {
        let client = Client::connect_to_timeline(&settings, timeline).await?;
        let file = read_wal_file(&client, timeline, &file_name, data_directory, timeout).await?;
        if !trusts_store && file_name.ends_with(".history") {
            require_confirmed_denial(&client, data_directory).await?;
        }
        // Checked last, because the setting can change while the read waits.
        if !allow_streaming && !file_name.ends_with(".history") {
            let is_at_end = !matches!(file, Some(WalFile::Complete(..)));
            require_no_streaming(data_directory, is_at_end)?;
        }
        Ok(file)
    })
    .await?;
    let file = content.ok_or_else(|| MissingFile(file_name.clone()))?;
    if file
        .write_unarchived(&file_name, &output_path, data_directory)
        .with_context(|| format!("cannot write pg_wal/{file_name}"))?
    {
        return Err(UnarchivedFile(file_name).into());
    }
    if let (WalFile::Complete(_, next_name), Some(directory)) = (&file, directory) {
        let mut command = std::process::Command::new("/proc/self/exe");
        command
            .arg0("walbroker")
            .args(std::env::args_os().skip(1))
            .env(PREFETCH_VARIABLE, "true");
        _ = directory.start_process(next_name, command);
    }
    file.write_to(&output_path)
        .with_context(|| format!("cannot write {}", output_path.display()))
}

async fn report_durable(arguments: ReportArguments) -> anyhow::Result<()> {
    let ReportArguments {
        database,
        restart_file,
        brokers: BrokerAddresses { brokers },
        client: settings,
    } = arguments;
    let (client, timeline) = connect_with_retries(&settings, &database).await?;
    walbroker_postgres::report_restart_point(
        &client,
        &brokers,
        timeline,
        &restart_file,
        settings.timeout,
    )
    .await?;
    Ok(())
}

async fn fence_timeline(arguments: FenceArguments) -> anyhow::Result<()> {
    let (client, timeline) = connect_with_retries(&arguments.client, &arguments.database).await?;
    anyhow::ensure!(
        client.find_timeline(timeline).await?.is_postgres(),
        "timeline {} was not created by `walbroker postgres init`, and a fence is permanent",
        timeline
    );
    let end_lsn = client.seal_timeline(timeline).await?;
    client.close().await;
    let summary = serde_json::json!({ "end_lsn": end_lsn });
    arguments
        .output
        .print_value(&summary, |_| format_lsn(end_lsn))
}

/// Returns some timeline of the database's lineage. An id needs no connection.
async fn find_timeline(
    settings: &ClientSettings,
    database: &DatabaseReference,
) -> Result<TimelineId, PostgresError> {
    if let DatabaseReference::Timeline(timeline) = database {
        return Ok(*timeline);
    }
    let client = Client::connect_without_listing(settings).await?;
    Ok(database.find_timeline(&client).await?)
}

/// Also returns the given timeline, or the newest of the named database.
async fn connect_to_current(
    settings: &ClientSettings,
    database: &DatabaseReference,
) -> Result<(Client, TimelineId), PostgresError> {
    if let DatabaseReference::Timeline(timeline) = *database {
        return Ok((
            Client::connect_to_timeline(settings, timeline).await?,
            timeline,
        ));
    }
    let client = Client::connect_without_listing(settings).await?;
    let timeline = database.find_current_timeline(&client).await?.id;
    Ok((client, timeline))
}

async fn connect_with_retries(
    settings: &ClientSettings,
    database: &DatabaseReference,
) -> Result<(Client, TimelineId), PostgresError> {
    retry_operation(settings.timeout, || connect_to_current(settings, database)).await
}

/// Extends `--timeout` to an outage of the object store, which would otherwise stop a standby.
async fn retry_operation<T, F: Future<Output = Result<T, PostgresError>>>(
    timeout: Duration,
    operation: impl FnMut() -> F,
) -> Result<T, PostgresError> {
    let start_time = Instant::now();
    operation
        .retry(
            ConstantBuilder::new()
                .with_delay(RETRY_DELAY)
                .without_max_times(),
        )
        .when(|error| error.is_transient() && start_time.elapsed() < timeout)
        .notify(|error, _| eprintln!("waiting: {error}"))
        .await
}
