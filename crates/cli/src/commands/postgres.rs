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
    PostgresError, PrefetchDirectory, PrimarySettings, TimelineSettings, WalFile, format_lsn,
    read_wal_file, require_no_streaming,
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
    /// The timeline of a promoted server is linked to its predecessor, which must be fenced.
    Init(InitArguments),
    /// Act as the primary's synchronous standby, and write its WAL into the timeline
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
}

#[derive(clap::Args)]
pub(crate) struct InitArguments {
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
    /// The id that `postgres init` printed
    timeline: TimelineId,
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
    /// The id that `postgres init` printed
    timeline: TimelineId,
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
    /// The id that `postgres init` printed
    timeline: TimelineId,
    /// Name of the WAL file with the last restart point: %r
    restart_file: String,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    client: ClientSettings,
}

#[derive(clap::Args)]
pub(crate) struct FenceArguments {
    /// The id that `postgres init` printed
    timeline: TimelineId,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct FailoverArguments {
    /// The timeline of the primary to replace
    timeline: TimelineId,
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
    }
}

async fn create_timeline(arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments {
        timeline,
        primary,
        client,
        output,
    } = arguments;
    let client = Client::connect(&client).await?;
    let spec = walbroker_postgres::create_timeline(&client, &primary, &timeline).await?;
    output.print_value(&spec, |spec| spec.id.to_string())
}

async fn fail_over(arguments: FailoverArguments) -> anyhow::Result<()> {
    let FailoverArguments {
        timeline,
        standby,
        pg_database,
        client: settings,
        output,
    } = arguments;
    let client = Client::connect(&settings).await?;
    let result =
        walbroker_postgres::fail_over(&client, &standby, &pg_database, timeline, settings.timeout)
            .await;
    client.close().await;
    let (spec, was_consumer) = result?;
    match spec.consumer {
        _ if !was_consumer => {}
        ConsumerSpec::NONE => {
            eprintln!("note: the promoted server was the consumer, so the new timeline has none")
        }
        _ => eprintln!(
            "warning: the promoted server was the consumer. The log nodes retain all WAL until another standby runs \
             `postgres report-durable`, or you run `walbroker timeline set-consumer {timeline} {} --no-consumer`",
            spec.id
        ),
    }
    output.print_value(&spec, |spec| spec.id.to_string())
}

async fn ingest_wal(arguments: IngestArguments) -> anyhow::Result<()> {
    let client = retry_operation(Duration::MAX, || async {
        Ok(Client::connect_to_timeline(&arguments.client, arguments.timeline).await?)
    })
    .await?;
    // The main future runs only after all ready tasks. As a task, ingestion confirms a commit to the
    // primary before the writer's task announces it to three log nodes.
    let ingestion = tokio::spawn(walbroker_postgres::ingest_wal(
        client.clone(),
        arguments.primary,
        arguments.timeline,
    ));
    let result = listen_for_shutdown()?.run_until_cancelled(ingestion).await;
    client.close().await;
    result.transpose()?.transpose()?;
    Ok(())
}

async fn restore_wal(arguments: RestoreArguments) -> anyhow::Result<()> {
    let RestoreArguments {
        timeline,
        file_name,
        output_path,
        allow_streaming,
        prefetch,
        client: settings,
    } = arguments;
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
    // PostgreSQL runs the command in its data directory.
    let (data_directory, timeout) = (Path::new("."), settings.timeout);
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
        timeline,
        restart_file,
        brokers: BrokerAddresses { brokers },
        client: settings,
    } = arguments;
    let client = connect_with_retries(&settings, timeline).await?;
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
    let client = connect_with_retries(&arguments.client, arguments.timeline).await?;
    anyhow::ensure!(
        client
            .find_timeline(arguments.timeline)
            .await?
            .is_postgres(),
        "timeline {} was not created by `walbroker postgres init`, and a fence is permanent",
        arguments.timeline
    );
    let end_lsn = client.seal_timeline(arguments.timeline).await?;
    client.close().await;
    let summary = serde_json::json!({ "end_lsn": end_lsn });
    arguments
        .output
        .print_value(&summary, |_| format_lsn(end_lsn))
}

async fn connect_with_retries(
    settings: &ClientSettings,
    timeline: TimelineId,
) -> Result<Client, PostgresError> {
    retry_operation(settings.timeout, || async {
        Ok(Client::connect_to_timeline(settings, timeline).await?)
    })
    .await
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
