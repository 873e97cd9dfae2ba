//! The tokio runtime and process set-up for each kind of command.

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::runtime::Builder;
use walbroker_proto::Identity;
use walbroker_service::{LogFormat, NodeSettings, ServiceContext, initialize_logging};

/// Runs a node on one thread, so that passing a message between its tasks wakes no other core.
pub(crate) fn run_node(
    settings: NodeSettings,
    identity: Identity,
    node: impl AsyncFnOnce(ServiceContext) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    block_on(Builder::new_current_thread(), async {
        let context = ServiceContext::start(&settings).await?;
        // With a wrong id, the node would take a new generation and displace the real one.
        context.transport.require_identity(identity)?;
        let event_log = context.event_log.clone();
        let result = node(context).await;
        event_log.flush_events();
        result
    })
}

/// Runs a client command on one thread.
pub(crate) fn run_client(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    initialize_client_logging()?;
    block_on(Builder::new_current_thread(), command)
}

/// Runs a client command with a worker thread per core.
pub(crate) fn run_parallel(
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    initialize_client_logging()?;
    block_on(Builder::new_multi_thread(), command)
}

fn initialize_client_logging() -> anyhow::Result<()> {
    let filter = std::env::var("WALBROKER_LOG_LEVEL").unwrap_or_else(|_| "error".into());
    initialize_logging(LogFormat::Text, filter.parse()?);
    Ok(())
}

fn block_on(
    mut builder: Builder,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    // The usual soft limit of 1,024 descriptors is below the connection count of a large fleet.
    let mut file_limit = getrlimit(Resource::Nofile);
    file_limit.current = file_limit.maximum;
    setrlimit(Resource::Nofile, file_limit)?;
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command);
    // A blocking task, such as a read of standard input or a stalled fsync, must not delay exit.
    runtime.shutdown_background();
    result
}
