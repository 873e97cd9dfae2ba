//! The gRPC service: authorization, limits and timeouts.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use tonic::{Request, Response, Status};
use walbroker_catalog::{Catalog, ConsumerSpec};
use walbroker_core::{FormatLevel, Lsn, ShardId, TenantId, TimelineId};
use walbroker_page_core::has_page_image;
use walbroker_proto::v1::pages_server::Pages;
use walbroker_proto::{Identity, v1};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::checkpoints::{PageContent, PageKey};

use crate::history::{History, HistoryError, Source};
use crate::page_loader::{PageLoader, PageSnapshot, build_page};
use crate::probe_answers::{ProbeAnswers, ShardReport};
use crate::read_limits::ReadLimits;
use crate::server::{Command, PageRead, Reply};
use crate::settings::MemorySizes;
use crate::shared::Shared;

const DEFAULT_READ_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Also the most pages that a peer prefetches for one probe.
const MAX_HOT_PAGES: usize = 256;

const MAX_CHECKPOINT_LSN_COUNT: usize = 4096;

pub(crate) struct PageService {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
    loader: Arc<PageLoader>,
    history: Arc<History>,
    probe_answers: ProbeAnswers,
    read_limits: ReadLimits,
    /// The last cache hits, oldest first.
    hot_pages: Mutex<VecDeque<(ShardId, PageKey)>>,
}

impl PageService {
    pub(crate) fn new(
        shared: Arc<Shared>,
        commands: mpsc::Sender<Command>,
        history_runtime: Handle,
        memory: MemorySizes,
    ) -> Self {
        let loader = Arc::new(PageLoader::new(shared.clone()));
        Self {
            history: History::start(
                shared.clone(),
                history_runtime,
                commands.clone(),
                loader.clone(),
                memory,
            ),
            loader,
            read_limits: ReadLimits::new(shared.clone()),
            shared,
            commands,
            probe_answers: ProbeAnswers::default(),
            hot_pages: Mutex::default(),
        }
    }

    async fn send_command<T>(
        &self,
        create_command: impl FnOnce(Reply<T>) -> Command,
    ) -> Result<T, Status> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which the receiver reports.
        let _ = self.commands.send(create_command(reply)).await;
        receiver
            .await
            .map_err(|_| Status::unavailable("the page server has stopped or released the shard"))?
    }

    fn authorize_peer<T>(&self, request: &Request<T>) -> Result<(), Status> {
        match self.shared.context.transport.get_identity(request)? {
            Identity::Unrestricted | Identity::Admin | Identity::PageServer(_) => Ok(()),
            identity => Err(Status::permission_denied(format!(
                "{identity} is neither a page server nor an administrator"
            ))),
        }
    }

    fn authorize_expiry<T>(&self, request: &Request<T>) -> Result<(), Status> {
        match self.shared.context.transport.get_identity(request)? {
            Identity::Gateway(_) | Identity::LogNode(_) => Ok(()),
            _ => self.authorize_peer(request),
        }
    }

    /// Waits until the catalog has `timeline` or is the latest. Another tenant's timeline counts as
    /// absent, so that neither the delay nor an error reveals it.
    async fn look_up_timeline(
        &self,
        timeline: TimelineId,
        tenant: Option<TenantId>,
    ) -> Result<(), StoreError> {
        let is_visible = |catalog: &Arc<Catalog>| {
            (catalog.get_timeline(timeline))
                .is_some_and(|spec| tenant.is_none_or(|it| it == spec.tenant))
        };
        if is_visible(&self.shared.catalog.get_catalog()) {
            return Ok(());
        }
        let mut updates = self.shared.catalog.subscribe();
        tokio::select! {
            result = Box::pin(self.shared.catalog.refresh_catalog()) => result.map(drop),
            true = async { updates.wait_for(is_visible).await.is_ok() } => Ok(()),
        }
    }

    async fn answer_read(
        &self,
        request: Request<v1::GetPageRequest>,
        is_past: bool,
    ) -> Result<Response<v1::GetPageResponse>, Status> {
        let start_time = Instant::now();
        let result = self.read_page(request, is_past).await;
        let metrics = &self.shared.metrics;
        metrics
            .read_duration_seconds
            .observe(start_time.elapsed().as_secs_f64());
        metrics.read_errors.inc_by(result.is_err().into());
        result.map(Response::new)
    }

    async fn read_page(
        &self,
        request: Request<v1::GetPageRequest>,
        is_past: bool,
    ) -> Result<v1::GetPageResponse, Status> {
        let transport = &self.shared.context.transport;
        let identity = transport.get_identity(&request)?;
        let tenant = match identity {
            Identity::Unrestricted | Identity::Admin => None,
            Identity::Writer(tenant) | Identity::Reader(tenant) => Some(tenant),
            identity => {
                return Err(Status::permission_denied(format!(
                    "{identity} is no writer, reader or administrator"
                )));
            }
        };
        let _permit = self.read_limits.acquire_permit(tenant)?;
        let (_, extensions, request) = request.into_parts();
        let page = PageKey {
            timeline: parse_timeline(&request.timeline)?,
            page_number: request.page_number,
        };
        if request.is_position_only {
            if tenant.is_some() {
                return Err(Status::permission_denied(format!(
                    "is_position_only needs an administrator, not {identity}"
                )));
            }
            let lsn = self.send_command(|reply| Command::FindHighestLsn(page.timeline, reply));
            return Ok(v1::GetPageResponse {
                lsn: lsn.await?.unwrap_or_default().0,
                ..Default::default()
            });
        }
        let timeout = match request.timeout_ms {
            0 => DEFAULT_READ_TIMEOUT,
            timeout_ms => Duration::from_millis(timeout_ms.into()).min(MAX_READ_TIMEOUT),
        };
        let start_time = Instant::now();
        let (min_lsn, deadline) = (Lsn(request.min_lsn), start_time + timeout);
        let message = "the timeline is unknown, and the catalog was not refreshed in time";
        timeout_at(deadline, self.look_up_timeline(page.timeline, tenant))
            .await
            .map_err(|_| Status::deadline_exceeded(message))?
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let snapshot = self
            .send_command(|reply| {
                Command::ReadPage(PageRead {
                    tenant,
                    page,
                    min_lsn,
                    deadline,
                    reply,
                })
            })
            .await?;
        let is_cache_only = request.is_cache_only;
        let uncached = v1::GetPageResponse {
            is_uncached: true,
            ..Default::default()
        };
        let base = match is_past {
            true => None,
            false => match self
                .load_base(&snapshot, is_cache_only, start_time, deadline)
                .await?
            {
                None => return Ok(uncached),
                base => base,
            },
        };
        let own_deltas = base.as_ref().map(|base| snapshot.list_deltas(base));
        let [older, newer] = own_deltas.unwrap_or_default();
        let lsn = base.as_ref().map_or(min_lsn, |base| snapshot.get_lsn(base));
        let mut past_delta = None;
        if is_past
            || snapshot.catalog.get_branch(page.timeline).is_some()
                && !has_page_image(older)
                && !has_page_image(newer)
        {
            let read = Box::pin(self.read_history(&snapshot, lsn, is_past, is_cache_only));
            let message =
                "the past pages were not built in time; that continues, so repeat the read";
            let result = timeout_at(deadline, read).await;
            past_delta = result.map_err(|_| Status::deadline_exceeded(message))??;
            if past_delta.is_none() {
                return Ok(uncached);
            }
        }
        // The listener charges the response as soon as this function returns it.
        let admission = transport.admit_response(identity.into(), &extensions);
        timeout_at(deadline, admission).await.map_err(|_| {
            Status::resource_exhausted(format!(
                "the client's unread responses have filled its share of the node's memory beyond the timeout of {timeout:?}"
            ))
        })?;
        Ok(v1::GetPageResponse {
            data: build_page(&[past_delta.as_deref().unwrap_or_default(), older, newer]),
            lsn: lsn.0,
            page_durable_lsn: snapshot.recent.durable_lsn.0,
            is_uncached: false,
            discarded_lsn: snapshot.recent.discarded_lsn.0,
        })
    }

    /// Returns `None` if the page needs the store, and `is_cache_only`.
    async fn load_base(
        &self,
        snapshot: &PageSnapshot,
        is_cache_only: bool,
        start_time: Instant,
        deadline: Instant,
    ) -> Result<Option<PageContent>, Status> {
        let page = snapshot.page;
        let base = match snapshot.find_base(&self.shared.page_cache) {
            Some(base) => {
                let mut hot_pages = self.hot_pages.lock();
                if hot_pages.len() == MAX_HOT_PAGES {
                    hot_pages.pop_front();
                }
                hot_pages.push_back((snapshot.view.get_shard(), page));
                base
            }
            None if is_cache_only => return Ok(None),
            None => {
                // Boxed, so that reads that need no fetch do not hold its memory.
                let load = Box::pin(self.loader.load_base(snapshot, deadline));
                let result = timeout_at(deadline, load).await;
                let durations = &self.shared.metrics.uncached_read_duration_seconds;
                durations.observe(start_time.elapsed().as_secs_f64());
                let message = "the object store did not return the page's blocks in time";
                result
                    .map_err(|_| Status::deadline_exceeded(message))?
                    .map_err(|error| self.convert_store_error(snapshot.view.get_shard(), &error))?
            }
        };
        Ok(Some(base))
    }

    /// Returns the whole page at `lsn` if `is_past`, and otherwise what it has inherited. `None` has the
    /// meaning that it has for [`Self::load_base`].
    async fn read_history(
        &self,
        snapshot: &PageSnapshot,
        lsn: Lsn,
        is_past: bool,
        is_cache_only: bool,
    ) -> Result<Option<Arc<[u8]>>, Status> {
        require_history_format(&snapshot.catalog)?;
        let source = Source {
            catalog: snapshot.catalog.clone(),
            spec: snapshot.spec,
            shard: snapshot.view.get_shard(),
        };
        let (history, page_number) = (&self.history, snapshot.page.page_number);
        let result = match is_past {
            true => (history.read_past_delta(&source, lsn, page_number, is_cache_only)).await,
            false => (history.read_inherited_delta(&source, lsn, page_number, is_cache_only)).await,
        };
        match result {
            Ok(delta) => Ok(Some(delta)),
            Err(HistoryError::Uncached) => Ok(None),
            Err(error) => Err(history.convert_error(&source, &error).await),
        }
    }

    fn list_hot_pages(&self) -> Vec<v1::HotPage> {
        let pages = BTreeSet::from_iter(self.hot_pages.lock().iter().copied());
        let encode_page = |(shard, page): (ShardId, PageKey)| v1::HotPage {
            shard: shard.0,
            timeline: page.timeline.to_string(),
            page_number: page.page_number,
        };
        pages.into_iter().map(encode_page).collect()
    }

    fn convert_store_error(&self, shard: ShardId, error: &StoreError) -> Status {
        // A compaction, here or on the owner, has replaced the run since the snapshot.
        if let StoreError::NotFound { key } = error {
            let _ = (self.commands).try_send(Command::ReportMissingObject(shard, key.clone()));
            return Status::aborted(error.to_string());
        }
        self.shared.metrics.store_errors.inc();
        match error {
            StoreError::Corrupt { .. } | StoreError::UnsupportedVersion { .. } => {
                Status::data_loss(error.to_string())
            }
            _ => Status::unavailable(error.to_string()),
        }
    }
}

/// An owner of release 0.5.0 would never delete the layers.
fn require_history_format(catalog: &Catalog) -> Result<(), Status> {
    (catalog.require_format_level(FormatLevel::TAGGED))
        .map_err(|error| Status::invalid_argument(error.to_string()))
}

fn parse_timeline(text: &str) -> Result<TimelineId, Status> {
    (text.parse()).map_err(|_| Status::invalid_argument("timeline is not 32 hexadecimal digits"))
}

#[tonic::async_trait]
impl Pages for PageService {
    async fn get_page(
        &self,
        request: Request<v1::GetPageRequest>,
    ) -> Result<Response<v1::GetPageResponse>, Status> {
        self.answer_read(request, false).await
    }

    async fn get_past_page(
        &self,
        request: Request<v1::GetPageRequest>,
    ) -> Result<Response<v1::GetPageResponse>, Status> {
        self.answer_read(request, true).await
    }

    async fn store_snapshot(
        &self,
        request: Request<v1::StoreSnapshotRequest>,
    ) -> Result<Response<v1::StoreSnapshotResponse>, Status> {
        self.authorize_expiry(&request)?;
        let request = request.into_inner();
        let (timeline, lsn) = (parse_timeline(&request.timeline)?, Lsn(request.lsn));
        let lsns = self.send_command(|reply| Command::FindCheckpointLsns(vec![timeline], reply));
        let is_checkpointed = lsns.await?.iter().any(|entry| entry.1 >= lsn);
        let catalog = self.shared.catalog.get_catalog();
        require_history_format(&catalog)?;
        let source = (catalog.get_timeline(timeline).filter(|_| is_checkpointed))
            .and_then(|spec| match spec.consumer {
                ConsumerSpec::Shard(shard) => Some(Source {
                    catalog,
                    spec,
                    shard,
                }),
                ConsumerSpec::External(_) => None,
            })
            .ok_or_else(|| {
                Status::failed_precondition(format!(
                    "page server {} owns no checkpoint of timeline {timeline} up to LSN {lsn}",
                    self.shared.node
                ))
            })?;
        match (self
            .history
            .store_snapshot(&source, lsn, request.accepts_lower))
        .await
        {
            Ok(lsn) => Ok(Response::new(v1::StoreSnapshotResponse { lsn: lsn.0 })),
            Err(error) => Err(self.history.convert_error(&source, &error).await),
        }
    }

    async fn checkpoint_shard(
        &self,
        request: Request<v1::CheckpointShardRequest>,
    ) -> Result<Response<v1::CheckpointShardResponse>, Status> {
        self.authorize_peer(&request)?;
        let shard = ShardId(request.get_ref().shard);
        // The caller is usually the shard's new owner or follower.
        self.shared.catalog.request_refresh();
        self.send_command(|reply| Command::CheckpointShard(shard, reply))
            .await?;
        Ok(Response::new(v1::CheckpointShardResponse {}))
    }

    async fn get_checkpoint_lsns(
        &self,
        request: Request<v1::GetCheckpointLsnsRequest>,
    ) -> Result<Response<v1::GetCheckpointLsnsResponse>, Status> {
        self.authorize_expiry(&request)?;
        let timelines = &request.get_ref().timelines;
        if timelines.len() > MAX_CHECKPOINT_LSN_COUNT {
            return Err(Status::invalid_argument(format!(
                "timelines has {} entries, expected at most {MAX_CHECKPOINT_LSN_COUNT}",
                timelines.len()
            )));
        }
        let timelines = timelines.iter().map(|text| parse_timeline(text));
        let timelines = timelines.collect::<Result<_, _>>()?;
        let lsns = self.send_command(|reply| Command::FindCheckpointLsns(timelines, reply));
        let lsns = lsns.await?.into_iter();
        Ok(Response::new(v1::GetCheckpointLsnsResponse {
            lsns: lsns
                .map(|(timeline, lsn)| (timeline.to_string(), lsn.0))
                .collect(),
        }))
    }

    async fn probe_server(
        &self,
        request: Request<v1::ProbeServerRequest>,
    ) -> Result<Response<v1::ProbeServerResponse>, Status> {
        self.authorize_peer(&request)?;
        let catalog = self.shared.catalog.get_catalog();
        if request.get_ref().catalog_version > catalog.get_version().0 {
            self.shared.catalog.request_refresh();
        }
        let report = self.send_command(Command::ReportShards);
        let report = (self.probe_answers).wait_for_report(&self.shared.context.liveness, report);
        let ShardReport { claims, lags } = report.await?;
        let reachable_peers = self.shared.reachable_peers.borrow();
        Ok(Response::new(v1::ProbeServerResponse {
            cluster: catalog.get_cluster_id().to_string(),
            node: self.shared.node.0,
            accepts_shards: self.shared.accepts_shards(),
            has_store_failure: self.shared.has_store_failure.load(Ordering::Relaxed),
            has_stalled_probe: self.shared.has_stalled_probe.load(Ordering::Relaxed),
            has_slow_checkpoint: self.shared.has_slow_checkpoint.load(Ordering::Relaxed),
            exit_timeout_ms: (self.shared.get_exit_timeout()).map(|time| time.as_millis() as u32),
            reachable_peers: reachable_peers.iter().map(|peer| peer.0).collect(),
            shards: claims.iter().map(|&(shard, ..)| shard).collect(),
            claim_nonces: claims.iter().map_while(|&(.., nonce)| nonce).collect(),
            hot_pages: match request.get_ref().needs_hot_pages {
                true => self.list_hot_pages(),
                false => Vec::new(),
            },
            manifest_numbers: claims.iter().map(|&(_, number, _)| number).collect(),
            generation: Some(self.shared.generation.0),
            shard_lags: lags
                .into_iter()
                .map(|(shard, lag)| (shard.0, lag))
                .collect(),
        }))
    }
}
