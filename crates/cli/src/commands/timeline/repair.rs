//! `timeline repair`: resumes a stopped timeline at the end of its best log or of its stored bytes, or
//! all timelines whose replicas are empty.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use tokio::sync::{Mutex, OnceCell};
use tonic::Code;
use tonic::transport::Channel;
use walbroker_catalog::{ConsumerSpec, NodeState, TimelineSpec};
use walbroker_client::{Client, ClientSettings, Listing};
use walbroker_core::partial_segments::{PartialStore, list_gaps};
use walbroker_core::progress::NodeRole;
use walbroker_core::protocol::{Alarm, ReplicaState};
use walbroker_core::{Lsn, Membership, NodeId, ShardId, Term, TermStart, TimelineId};
use walbroker_page_core::CheckpointView;
use walbroker_proto::Identity;
use walbroker_proto::v1::GetPageRequest;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_remote_store::{RemoteStore, StoreSettings, TailExtents};

use crate::catalog::read_catalog;
use crate::output::{OutputArguments, format_table};

const STORE_CONTEXT: &str = "the object store may hold later bytes";
const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3);

/// The timelines that `--all-empty` examines at once.
const MAX_PARALLEL_REPAIR_COUNT: usize = 64;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Id of the timeline: 32 hexadecimal digits
    #[arg(required_unless_present = "all_empty")]
    timeline: Option<TimelineId>,
    /// Confirms the LSN at which the log resumes. Anything committed above it is given up
    #[arg(long, value_name = "LSN")]
    end_lsn: Option<Lsn>,
    /// The highest LSN that the timeline's external consumer has received. Stop that consumer first
    #[arg(long, value_name = "LSN")]
    consumer_lsn: Option<Lsn>,
    /// List every stopped timeline whose replicas are all empty, as after the loss of every disk
    #[arg(long, conflicts_with_all = ["timeline", "end_lsn", "consumer_lsn"])]
    all_empty: bool,
    /// With --all-empty: resume them at the end of their stored bytes. Whatever only the lost disks held is given up
    #[arg(long, requires = "all_empty", conflicts_with = "timeline")]
    accept_loss: bool,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

/// What `--all-empty` has found for one stopped timeline.
#[derive(Serialize)]
struct BulkEntry {
    timeline: TimelineId,
    is_resumed: bool,
    /// Where it can resume.
    end_lsn: Option<Lsn>,
    /// Why it cannot resume.
    error: Option<String>,
}

/// The replicas' states of a timeline that needs a repair.
struct StoppedLog {
    end_lsn: Lsn,
    /// The highest upload or checkpoint that a replica knows.
    reported_lsn: Lsn,
    /// No replica is verified, so each can continue after the stored bytes.
    may_skip_stored_bytes: bool,
}

/// Holds what the repairs of all timelines share.
struct Repairer {
    client: Client,
    store: RemoteStore,
    page_servers: Vec<(NodeId, PagesClient<Channel>)>,
    checkpoints: Mutex<BTreeMap<ShardId, ShardView>>,
    tail_extents: OnceCell<TailExtents>,
}

pub(super) async fn repair_timeline(arguments: Arguments) -> anyhow::Result<()> {
    let Some(timeline) = arguments.timeline else {
        return repair_empty_timelines(&arguments).await;
    };
    let client = Client::connect_to_timeline(&arguments.client, timeline).await?;
    let spec = client.find_timeline(timeline).await?;
    let log = find_stopped_log(&client, &spec).await?.with_context(|| {
        format!("timeline {timeline} needs no repair: its best log covers every known commit")
    })?;
    let repairer = Repairer::open(client, &arguments.client.store).await?;
    let end_lsn = repairer
        .find_resumption_lsn(&spec, &log, arguments.consumer_lsn)
        .await?;
    let source = if end_lsn > log.end_lsn {
        "stored"
    } else {
        "best"
    };
    ensure!(
        arguments.end_lsn == Some(end_lsn),
        "the {source} log ends at LSN {end_lsn}, and later bytes may have been committed. If you accept their loss, add --end-lsn {end_lsn}"
    );
    repairer.resume_timeline(&spec, &log, end_lsn).await?;
    let summary = json!({"timeline": timeline, "end_lsn": end_lsn});
    arguments.output.print_value(&summary, |_| {
        format!("timeline {timeline} resumes at LSN {end_lsn}")
    })
}

async fn repair_empty_timelines(arguments: &Arguments) -> anyhow::Result<()> {
    let catalog = read_catalog(&arguments.client).await?;
    let client = Client::connect_with_listing(&arguments.client, Listing::All).await?;
    let repairer = &Repairer::open(client, &arguments.client.store).await?;
    let repairs = stream::iter(catalog.iter_timelines()).map(async |spec| {
        let result = repairer
            .repair_empty_timeline(&spec, arguments.accept_loss)
            .await;
        (!matches!(result, Ok(None))).then(|| BulkEntry {
            timeline: spec.id,
            is_resumed: arguments.accept_loss && result.is_ok(),
            end_lsn: result.as_ref().ok().copied().flatten(),
            error: result.err().map(|error| format!("{error:#}")),
        })
    });
    let entries: Vec<_> = repairs
        .buffered(MAX_PARALLEL_REPAIR_COUNT)
        .filter_map(std::future::ready)
        .collect()
        .await;
    arguments.output.print_value(&entries, |entries| {
        let rows = entries.iter().map(|entry| {
            let lsn = entry.end_lsn.unwrap_or_default();
            let result = match &entry.error {
                Some(error) => error.clone(),
                None if entry.is_resumed => format!("resumed at LSN {lsn}"),
                None => format!("can resume at LSN {lsn}, with --accept-loss"),
            };
            format!("{}\t{result}", entry.timeline)
        });
        format_table("TIMELINE\tRESULT", rows)
    })?;
    let remaining_count = entries.iter().filter(|entry| !entry.is_resumed).count();
    ensure!(
        remaining_count == 0,
        "{remaining_count} of the listed timelines are not resumed"
    );
    Ok(())
}

/// Returns `None` if the timeline needs no repair.
async fn find_stopped_log(
    client: &Client,
    spec: &TimelineSpec,
) -> anyhow::Result<Option<StoppedLog>> {
    let states = query_all_members(client, spec).await?;
    let positions = states.iter().map(ReplicaState::get_position);
    let end_lsn = positions.max().unwrap_or_default().end_lsn;
    let is_stopped = states.iter().all(|state| state.is_empty_after_loss)
        || states
            .iter()
            .any(|state| state.witnessed_lsn > end_lsn || state.alarm == Some(Alarm::LogLost));
    let catalog = client.get_catalog_client().get_catalog();
    let reported_lsn = states
        .iter()
        .flat_map(|state| [state.progress.uploaded_lsn, state.progress.page_durable_lsn])
        .fold(catalog.find_witnessed_lsn(spec), Lsn::max);
    Ok(is_stopped.then_some(StoppedLog {
        end_lsn,
        reported_lsn,
        may_skip_stored_bytes: states.iter().all(|state| !state.progress.is_verified),
    }))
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

impl Repairer {
    async fn open(client: Client, settings: &StoreSettings) -> anyhow::Result<Self> {
        let catalog = client.get_catalog_client().get_catalog();
        let open_store = async {
            let store = RemoteStore::open_existing(settings)?;
            store.check_catalog_position(catalog.get_position()).await?;
            anyhow::Ok(store)
        };
        // A server that has lost its role keeps its pages until it learns of that.
        let servers = catalog
            .iter_nodes()
            .filter(|node| node.role == NodeRole::PageServer && node.state != NodeState::Removed);
        let page_servers = servers.map(|server| {
            let channel = client
                .get_transport()
                .create_lazy_channel(&server.address, Identity::PageServer(server.id))?;
            anyhow::Ok((server.id, PagesClient::new(channel)))
        });
        Ok(Self {
            page_servers: page_servers.collect::<Result<_, _>>()?,
            store: open_store.await.context(STORE_CONTEXT)?,
            checkpoints: Mutex::default(),
            tail_extents: OnceCell::new(),
            client,
        })
    }

    /// Returns where the timeline resumes, unless it needs no repair. It changes nothing unless `accepts_loss`.
    async fn repair_empty_timeline(
        &self,
        spec: &TimelineSpec,
        accepts_loss: bool,
    ) -> anyhow::Result<Option<Lsn>> {
        let Some(log) = find_stopped_log(&self.client, spec).await? else {
            return Ok(None);
        };
        ensure!(
            log.end_lsn == spec.start_lsn,
            "the best log ends at LSN {}: repair this timeline by its id",
            log.end_lsn
        );
        let end_lsn = self.find_resumption_lsn(spec, &log, None).await?;
        if accepts_loss {
            self.resume_timeline(spec, &log, end_lsn).await?;
        }
        Ok(Some(end_lsn))
    }

    /// Returns the end of the best log or of the stored bytes. Fails if new appends would contradict
    /// bytes that have a copy outside the log nodes.
    async fn find_resumption_lsn(
        &self,
        spec: &TimelineSpec,
        log: &StoppedLog,
        stated_lsn: Option<Lsn>,
    ) -> anyhow::Result<Lsn> {
        let stored_lsn = self
            .find_stored_lsn(spec, log.end_lsn)
            .await
            .context(STORE_CONTEXT)?;
        let mut end_lsn = log.end_lsn;
        if stored_lsn > end_lsn && log.may_skip_stored_bytes {
            let is_complete = self
                .has_stored_log(spec, stored_lsn)
                .await
                .context(STORE_CONTEXT)?;
            end_lsn = if is_complete { stored_lsn } else { end_lsn };
        }
        let consumer_lsn = self.find_consumer_lsn(spec, end_lsn, stated_lsn).await?;
        let checkpoint_lsn = self
            .find_checkpoint_lsn(spec)
            .await
            .context(STORE_CONTEXT)?;
        let copied_lsn = [consumer_lsn, checkpoint_lsn, log.reported_lsn]
            .into_iter()
            .fold(stored_lsn, Lsn::max);
        ensure!(
            copied_lsn <= end_lsn,
            "the best log ends at LSN {end_lsn}, but bytes up to LSN {copied_lsn} were uploaded or applied: copy what you need to a new timeline"
        );
        Ok(end_lsn)
    }

    /// Returns a term above all that the lost disks have known. Each empty disk has taken a generation,
    /// and leaves room for 2^32 openings. The clock orders two repairs without such a disk between them.
    fn compute_new_term(&self) -> anyhow::Result<Term> {
        let catalog = self.client.get_catalog_client().get_catalog();
        let generations = catalog
            .iter_nodes()
            .map(|node| node.generation.get_disk_generation().0);
        let first_term = Term::from_repair_epoch(generations.sum());
        Ok(Term(first_term.0 + UNIX_EPOCH.elapsed()?.as_secs()))
    }

    async fn resume_timeline(
        &self,
        spec: &TimelineSpec,
        log: &StoppedLog,
        end_lsn: Lsn,
    ) -> anyhow::Result<()> {
        let reader = self.client.get_reader();
        let start = TermStart {
            term: self.compute_new_term()?,
            lsn: end_lsn,
        };
        (self.store.record_repair(spec.id).await)
            .context("cannot invalidate the timeline's commit times in the object store")?;
        // Even without a byte to resume after, a writer may still hold a term that the disks have lost.
        let needs_new_term =
            end_lsn > log.end_lsn || (log.may_skip_stored_bytes && end_lsn == spec.start_lsn);
        // During the first pass, an unverified replica can learn the LSN again from a later one.
        for node in [spec.membership; 2].iter().flat_map(Membership::iter_nodes) {
            let result = if needs_new_term {
                reader.resume_from_store(node, spec.id, start).await
            } else {
                reader.reset_observed_commit(node, spec.id, end_lsn).await
            };
            let state =
                result.with_context(|| format!("cannot repair the replica on log node {node}"))?;
            ensure!(
                state.witnessed_lsn <= end_lsn.max(state.progress.commit_lsn),
                "log node {node} keeps witnessed_lsn {}: stop the timeline's writers, and repeat the repair",
                state.witnessed_lsn
            );
            let is_resumed = state.progress.flush_lsn >= end_lsn
                && (state.progress.is_verified || state.opened_term > Term(0));
            ensure!(
                !needs_new_term || is_resumed,
                "log node {node} does not resume at LSN {end_lsn}: upgrade it, and repeat the repair"
            );
        }
        Ok(())
    }

    /// Returns the end of the timeline's segments and partial segments. The replicas that knew it may be
    /// the lost ones.
    async fn find_stored_lsn(&self, spec: &TimelineSpec, end_lsn: Lsn) -> anyhow::Result<Lsn> {
        let (store, partials) = (
            &self.store,
            self.store.get_partials(spec.id, spec.segment_size),
        );
        let segments_lsn = store
            .find_segments_end(spec.id, spec.segment_size, end_lsn)
            .await?;
        let segments_lsn = segments_lsn.unwrap_or(spec.start_lsn);
        let load = || store.load_tail_extents(TailExtents::default());
        let extents = self.tail_extents.get_or_try_init(load).await?;
        store
            .convert_tail_extents(
                extents,
                spec.id,
                spec.segment_size,
                segments_lsn..Lsn(u64::MAX),
            )
            .await?;
        // One listing can omit keys.
        let objects = [
            partials.list_partials().await?,
            partials.list_partials().await?,
        ]
        .concat();
        Ok(objects
            .iter()
            .map(|object| object.end)
            .fold(segments_lsn, Lsn::max))
    }

    /// Returns whether the store has every own segment below `end_lsn`, and every later own byte.
    async fn has_stored_log(&self, spec: &TimelineSpec, end_lsn: Lsn) -> anyhow::Result<bool> {
        let (catalog, size) = (
            self.client.get_catalog_client().get_catalog(),
            spec.segment_size,
        );
        let mut segments = catalog.get_first_own_segment(spec)..size.get_index(end_lsn);
        while !segments.is_empty() {
            if self
                .store
                .skip_stored_segments(spec.id, &mut segments)
                .await?
                .is_some()
            {
                return Ok(false);
            }
        }
        let partials = self.store.get_partials(spec.id, size);
        Ok(list_gaps(
            &partials,
            size.round_down(end_lsn).max(spec.start_lsn)..end_lsn,
        )
        .await?
        .is_empty())
    }

    /// Returns the end of the timeline's pages in the store. A layer of past pages can exceed the checkpoint.
    async fn find_checkpoint_lsn(&self, spec: &TimelineSpec) -> anyhow::Result<Lsn> {
        let ConsumerSpec::Shard(shard) = spec.consumer else {
            return Ok(spec.start_lsn);
        };
        // One listing can omit keys.
        let list_layers = || self.store.list_layers(shard, spec.id);
        let layers = [list_layers().await?, list_layers().await?].concat();
        let mut checkpoints = self.checkpoints.lock().await;
        let view = match checkpoints.entry(shard) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.store.load_view(&ShardView::new(shard), 0).await?)
            }
        };
        let checkpoint_lsn = view
            .find_position(spec.id)
            .map_or(spec.start_lsn, |it| it.lsn);
        Ok((layers.iter().map(|layer| layer.end_lsn)).fold(checkpoint_lsn, Lsn::max))
    }

    /// Returns the highest position of the timeline's consumers. The replicas
    /// know only what an external consumer has checkpointed, so the operator states the rest.
    async fn find_consumer_lsn(
        &self,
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
                let queries = self.page_servers.iter().map(async |(server, pages)| {
                    let query = query_page_server(pages.clone(), spec);
                    let result = tokio::time::timeout(PAGE_SERVER_TIMEOUT, query).await;
                    result.unwrap_or_else(|_| bail!("no answer within {PAGE_SERVER_TIMEOUT:?}")).with_context(|| {
                        format!("page server {server} may have applied later bytes: start it, or stop and remove it")
                    })
                });
                Ok(try_join_all(queries).await?.into_iter().fold(spec.start_lsn, Lsn::max))
            }
        }
    }
}

/// Returns the highest position of a page server. One that ignores `is_position_only` reads the last
/// page, which is almost never written.
async fn query_page_server(
    mut pages: PagesClient<Channel>,
    spec: &TimelineSpec,
) -> anyhow::Result<Lsn> {
    let request = GetPageRequest {
        timeline: spec.id.to_string(),
        page_number: u32::MAX,
        is_position_only: true,
        ..GetPageRequest::default()
    };
    match pages.get_page(request).await {
        Ok(response) => {
            let page = response.into_inner();
            Ok(Lsn(page.lsn.max(page.discarded_lsn)))
        }
        // The server neither owns nor follows the shard.
        Err(status) if status.code() == Code::FailedPrecondition => Ok(spec.start_lsn),
        Err(status) => bail!("{}", status.message()),
    }
}
