//! `timeline repair`: resumes a timeline at the end of its best log.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tonic::Code;
use walbroker_catalog::{ConsumerSpec, NodeSpec, NodeState, TimelineSpec};
use walbroker_client::Client;
use walbroker_core::progress::NodeRole;
use walbroker_core::protocol::{Alarm, ReplicaState};
use walbroker_core::{Lsn, Membership};
use walbroker_page_core::CheckpointView;
use walbroker_proto::Identity;
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_remote_store::{RemoteStore, StoreSettings};

use super::TimelineArguments;

const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Confirms the LSN at which the log resumes. Anything committed above it is given up
    #[arg(long, value_name = "LSN")]
    end_lsn: Option<Lsn>,
    /// The highest LSN that the timeline's external consumer has received. Stop that consumer first
    #[arg(long, value_name = "LSN")]
    consumer_lsn: Option<Lsn>,
}

pub(super) async fn repair_timeline(arguments: Arguments) -> anyhow::Result<()> {
    let target = arguments.target;
    let client = Client::connect_to_timeline(&target.client, target.timeline).await?;
    let (spec, reader) = (
        client.find_timeline(target.timeline).await?,
        client.get_reader(),
    );
    let states = query_all_members(&client, &spec).await?;
    let positions = states.iter().map(|state| state.get_position());
    let end_lsn = positions.max().unwrap_or_default().end_lsn;
    let witnessed_lsns = states.iter().map(|state| state.witnessed_lsn);
    let witnessed_lsn = witnessed_lsns.max().unwrap_or_default();
    ensure!(
        witnessed_lsn > end_lsn
            || states
                .iter()
                .any(|state| state.alarm == Some(Alarm::LogLost)),
        "timeline {} needs no repair: its best log ends at LSN {end_lsn}, which covers every known commit",
        spec.id
    );

    // New appends would contradict bytes that already have a copy outside the log nodes.
    let consumer_lsn = find_consumer_lsn(&client, &spec, end_lsn, arguments.consumer_lsn).await?;
    let stored_lsn = (find_stored_lsn(&client, &target.client.store, &spec, end_lsn).await)
        .context("the object store may hold later bytes")?;
    let copied_lsn = states
        .iter()
        .flat_map(|state| [state.progress.uploaded_lsn, state.progress.page_durable_lsn])
        .fold(consumer_lsn.max(stored_lsn), Lsn::max);
    if copied_lsn > end_lsn {
        bail!(
            "the best log ends at LSN {end_lsn}, but bytes up to LSN {copied_lsn} were uploaded or applied: copy what you need to a new timeline"
        );
    }
    ensure!(
        arguments.end_lsn == Some(end_lsn),
        "the best log ends at LSN {end_lsn}, and a higher LSN was called committed. If that was false, or you accept the loss, add --end-lsn {end_lsn}"
    );

    // During the first pass, an unverified replica can learn the LSN again from a later one.
    for node in [spec.membership; 2].iter().flat_map(Membership::iter_nodes) {
        let state = (reader.reset_witness(node, spec.id, end_lsn).await)
            .with_context(|| format!("cannot repair the replica on log node {node}"))?;
        ensure!(
            state.witnessed_lsn <= end_lsn.max(state.progress.commit_lsn),
            "log node {node} keeps witnessed_lsn {}: stop the timeline's writers, and repeat the repair",
            state.witnessed_lsn
        );
    }
    target
        .output
        .print_value(&json!({"timeline": spec.id, "end_lsn": end_lsn}), |_| {
            format!("timeline {} resumes at LSN {end_lsn}", spec.id)
        })
}

/// Fails unless every current member answers, because any other could hold the missing bytes.
async fn query_all_members(
    client: &Client,
    spec: &TimelineSpec,
) -> anyhow::Result<Vec<ReplicaState>> {
    let mut samples = Vec::new();
    for node in spec.membership.iter_nodes() {
        let sample = client.get_reader().sample_state(node, spec.id).await;
        samples.push(sample.with_context(|| format!("log node {node} may hold a longer log"))?);
    }
    for sample in &samples {
        ensure!(
            sample.is_current(&spec.membership, &samples),
            "log node {} answered with a superseded generation or another membership version, so a longer log may exist: repeat the repair",
            sample.node
        );
    }
    Ok(samples.into_iter().map(|sample| sample.state).collect())
}

/// Returns the end of the timeline's segments and checkpoint. The replicas that knew it may be the
/// lost ones.
async fn find_stored_lsn(
    client: &Client,
    settings: &StoreSettings,
    spec: &TimelineSpec,
    end_lsn: Lsn,
) -> anyhow::Result<Lsn> {
    let store = RemoteStore::open_existing(settings)?;
    let position = client.get_catalog_client().get_catalog().get_position();
    store.check_catalog_position(position).await?;
    let mut lsns = Vec::from_iter(
        store
            .find_segments_end(spec.id, spec.segment_size, end_lsn)
            .await?,
    );
    if let ConsumerSpec::Shard(shard) = spec.consumer {
        let view = store.load_view(&ShardView::new(shard), 0).await?;
        lsns.extend(view.find_position(spec.id).map(|position| position.lsn));
    }
    Ok(lsns.into_iter().fold(spec.start_lsn, Lsn::max))
}

/// Returns the highest position of the timeline's consumers. The replicas
/// know only what an external consumer has checkpointed, so the operator states the rest.
async fn find_consumer_lsn(
    client: &Client,
    spec: &TimelineSpec,
    end_lsn: Lsn,
    stated_lsn: Option<Lsn>,
) -> anyhow::Result<Lsn> {
    match spec.consumer {
        ConsumerSpec::NONE | ConsumerSpec::Shard(_) if stated_lsn.is_some() => {
            bail!("timeline {} has no external consumer: omit --consumer-lsn", spec.id)
        }
        ConsumerSpec::NONE => Ok(spec.start_lsn),
        ConsumerSpec::External(node) => stated_lsn.with_context(|| {
            format!(
                "the best log ends at LSN {end_lsn}, and external consumer {node} may have received more: stop it, and state its position with --consumer-lsn"
            )
        }),
        ConsumerSpec::Shard(_) => {
            // A server that has lost its role keeps its pages until it learns of that.
            let catalog = client.get_catalog_client().get_catalog();
            let servers = (catalog.iter_nodes())
                .filter(|node| node.role == NodeRole::PageServer && node.state != NodeState::Removed);
            let queries = servers.map(async |server| {
                let query = query_page_server(client, server, spec);
                let result = tokio::time::timeout(PAGE_SERVER_TIMEOUT, query).await;
                result.unwrap_or_else(|_| bail!("no answer within {PAGE_SERVER_TIMEOUT:?}")).with_context(|| {
                    format!("page server {} may have applied later bytes: start it, or stop and remove it", server.id)
                })
            });
            Ok(try_join_all(queries).await?.into_iter().fold(spec.start_lsn, Lsn::max))
        }
    }
}

/// Returns the highest position of `server`. It reads the last page, which is almost never written.
async fn query_page_server(
    client: &Client,
    server: &NodeSpec,
    spec: &TimelineSpec,
) -> anyhow::Result<Lsn> {
    let connection =
        (client.get_transport()).connect_channel(&server.address, Identity::PageServer(server.id));
    let request = GetPageRequest {
        timeline: spec.id.to_string(),
        page_number: u32::MAX,
        ..GetPageRequest::default()
    };
    match PagesClient::new(connection.await?).get_page(request).await {
        Ok(response) => {
            let page = response.into_inner();
            Ok(Lsn(page.lsn.max(page.discarded_lsn)))
        }
        // The server neither owns nor follows the shard.
        Err(status) if status.code() == Code::FailedPrecondition => Ok(spec.start_lsn),
        Err(status) => bail!("{}", status.message()),
    }
}
