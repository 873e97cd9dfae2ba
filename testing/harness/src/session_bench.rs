//! A burst of clients that open sessions with one log node at the same moment.

use std::time::Duration;

use anyhow::Context;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};
use walbroker_client::{Client, ClientSettings, Listing};
use walbroker_core::progress::NodeRole;
use walbroker_core::protocol::{Hello, SessionRole};
use walbroker_proto::log::open_framed_session;
use walbroker_proto::{Socket, Transport};

/// The client library's timeout of one attempt, its longest retry delay and its heartbeat interval.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// The settings of [`run_session_bench`].
#[derive(Clone, Debug, clap::Args)]
pub struct SessionBenchSettings {
    /// Number of clients. Each retries until --timeout, and needs a file descriptor
    #[arg(long, default_value_t = 5000)]
    pub count: usize,
    #[command(flatten)]
    pub client: ClientSettings,
}

/// What became of the clients and of their failed attempts.
#[derive(Debug, Default, Serialize)]
pub struct SessionBenchReport {
    pub clients_served: usize,
    pub clients_unserved: usize,
    pub served_max_ms: u128,
    pub attempts_refused: usize,
    pub refusal_max_ms: u128,
    pub attempts_timed_out: usize,
}

#[derive(Default)]
struct Outcome {
    /// The open session, and the time since the start of the burst.
    session: Option<(Socket, Duration)>,
    refusal_durations: Vec<Duration>,
    timeout_count: usize,
}

/// Keeps every session open until `--timeout`, so that several processes can form one burst.
pub async fn run_session_bench(
    settings: &SessionBenchSettings,
) -> anyhow::Result<SessionBenchReport> {
    let catalog = (Client::connect_with_listing(&settings.client, Listing::All)
        .await?
        .get_catalog_client())
    .get_catalog();
    let node = (catalog.iter_active_nodes(NodeRole::LogNode).next())
        .context("the cluster has no log node")?;
    let hello = Hello {
        cluster: catalog.get_cluster_id(),
        target: node.id,
        role: SessionRole::Client { tenant: None },
        heartbeat_interval: HEARTBEAT_INTERVAL,
        permits_idling: false,
    };
    let transport = Transport::new(&settings.client.transport)?;
    let period = Instant::now()..Instant::now() + settings.client.timeout;
    let start_client = |_| {
        let (transport, address, period) =
            (transport.clone(), node.address.clone(), period.clone());
        tokio::spawn(async move {
            let mut outcome = Outcome::default();
            while outcome.session.is_none() && Instant::now() < period.end {
                let start_time = Instant::now();
                let opening = open_framed_session(&transport, &address, hello);
                match timeout(ATTEMPT_TIMEOUT, opening).await {
                    Ok(Ok((socket, _))) => outcome.session = Some((socket, period.start.elapsed())),
                    Ok(Err(_)) => outcome.refusal_durations.push(start_time.elapsed()),
                    Err(_) => outcome.timeout_count += 1,
                }
                sleep(RETRY_DELAY.mul_f64(rand::random_range(0.5..1.0))).await;
            }
            outcome
        })
    };
    let outcomes = futures::future::try_join_all((0..settings.count).map(start_client)).await?;
    tokio::time::sleep_until(period.end).await;
    let mut report = SessionBenchReport::default();
    for outcome in outcomes {
        match outcome.session {
            Some((_, duration)) => {
                report.clients_served += 1;
                report.served_max_ms = report.served_max_ms.max(duration.as_millis());
            }
            None => report.clients_unserved += 1,
        }
        report.attempts_refused += outcome.refusal_durations.len();
        report.attempts_timed_out += outcome.timeout_count;
        let durations = outcome.refusal_durations.iter().map(Duration::as_millis);
        report.refusal_max_ms = durations.fold(report.refusal_max_ms, u128::max);
    }
    Ok(report)
}
