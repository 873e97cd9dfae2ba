//! Stops a node whose object store is a copy, or has been restored from a backup.

mod witness;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use walbroker_core::NodeId;
use walbroker_core::catalog::CatalogPosition;
use walbroker_core::store_identity::{Attachment, StoreVerdict, judge_store};
use walbroker_proto::Transport;
use walbroker_proto::v1::store_witness_server::StoreWitnessServer;
use walbroker_remote_store::{CatalogClient, HistoryFile, StoreError};

pub use self::witness::WitnessService;
use self::witness::Witnesses;

/// The mean interval between the marks of a node that writes nothing.
const IDLE_INTERVAL: Duration = Duration::from_secs(10);
/// A mark follows the last write, so that a backup which lacks the write also lacks a mark.
const TRAILING_DELAY: Duration = Duration::from_secs(1);
/// A check costs five store requests, so small segments share one in this interval.
const SHARING_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// What a witness may take beyond the duration of the mark's own two store requests.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter, because no witness answers while a whole fleet starts.
const STARTUP_WITNESS_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a node at a new address waits for a verdict. It may be a clone on a copied store, whose
/// new generation would displace the original as soon as it opened a session.
const NEW_ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// Writes the marks of one node and has them witnessed. From its creation on, the segments, tail
/// objects and checkpoints of the catalog's store handle wait for [`Self::run_checks`].
pub struct StoreGuard {
    node: NodeId,
    catalog: CatalogClient,
    witnesses: Witnesses,
    is_attached: Arc<AtomicBool>,
    /// `None` for a node without a disk.
    file: Option<HistoryFile>,
    confirmed_sequence: u64,
    checked_position: Option<CatalogPosition>,
}

impl StoreGuard {
    /// Sends no request.
    pub fn new(
        node: NodeId,
        transport: Transport,
        catalog: CatalogClient,
        file: Option<HistoryFile>,
    ) -> Self {
        catalog
            .get_store()
            .get_confirmations()
            .require_confirmation();
        Self {
            node,
            catalog,
            witnesses: Witnesses::new(node, transport),
            is_attached: Arc::default(),
            confirmed_sequence: file.as_ref().map_or(0, HistoryFile::get_mark_sequence),
            file,
            checked_position: None,
        }
    }

    /// Returns the service by which a log node witnesses the marks of other nodes.
    pub fn create_service(&self) -> StoreWitnessServer<WitnessService> {
        StoreWitnessServer::new(WitnessService {
            transport: self.witnesses.transport.clone(),
            catalog: self.catalog.clone(),
            is_attached: self.is_attached.clone(),
        })
    }

    /// Fails if the store is known to be wrong. A starting node calls it before it commits to the
    /// catalog, which would tie it to a copy.
    pub async fn check_before_commit(&mut self, address: &str) -> Result<(), StoreError> {
        let catalog = self.catalog.get_catalog();
        let has_moved = (catalog.get_node(self.node)).is_some_and(|spec| spec.address != address);
        let mut remaining = NEW_ADDRESS_TIMEOUT * u32::from(has_moved);
        loop {
            let start_time = Instant::now();
            match self
                .check_store(remaining.max(STARTUP_WITNESS_TIMEOUT))
                .await
            {
                Ok(false) if start_time.elapsed() < remaining => {
                    sleep(STARTUP_WITNESS_TIMEOUT).await;
                    remaining = remaining.saturating_sub(start_time.elapsed());
                }
                Err(error) if error.is_transient() => sleep(MAX_RETRY_DELAY).await,
                result => return result.map(drop),
            }
        }
    }

    /// Confirms the store for each write, and periodically. It returns only if the process must exit.
    pub async fn run_checks(mut self) -> Result<Infallible, StoreError> {
        let store = self.catalog.get_store().clone();
        let confirmations = store.get_confirmations();
        let (mut retry_delay, mut is_requested) = (MIN_RETRY_DELAY, false);
        loop {
            let start_time = Instant::now();
            match self.check_store(WITNESS_TIMEOUT).await {
                Ok(true) => {
                    confirmations.confirm_store(start_time.elapsed());
                    self.save_sequence().await;
                    retry_delay = MIN_RETRY_DELAY;
                    let interval = if is_requested {
                        TRAILING_DELAY
                    } else {
                        IDLE_INTERVAL.mul_f64(rand::random_range(0.8..1.2))
                    };
                    is_requested = timeout(interval, confirmations.wait_for_request())
                        .await
                        .is_ok();
                    (confirmations.collect_requests(start_time + SHARING_INTERVAL)).await;
                }
                Err(error) if error.is_wrong_store() => return Err(error),
                result => {
                    if retry_delay == MAX_RETRY_DELAY && is_requested {
                        let cause = result.map_or_else(
                            |error| error.to_string(),
                            |_| {
                                "no other log node has found this node's mark in its store"
                                    .to_owned()
                            },
                        );
                        tracing::warn!(
                            cause,
                            "uploads and checkpoints wait until the object store is confirmed"
                        );
                    }
                    sleep(retry_delay).await;
                    is_requested |= timeout(Duration::ZERO, confirmations.wait_for_request())
                        .await
                        .is_ok();
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
            }
        }
    }

    /// Returns whether the writes that have begun count.
    async fn check_store(&mut self, witness_timeout: Duration) -> Result<bool, StoreError> {
        let (store, catalog) = (self.catalog.get_store(), self.catalog.get_catalog());
        let (position, start_time) = (catalog.get_position(), Instant::now());
        let check_position = async {
            if self.checked_position != Some(position) {
                store.check_catalog_position(position).await?;
            }
            Ok(())
        };
        let ((), mark) = tokio::try_join!(
            check_position,
            store.write_mark(self.node, self.confirmed_sequence)
        )?;
        self.checked_position = Some(position);
        let witness_timeout = witness_timeout + start_time.elapsed();
        // Without another log node, nobody trims on this node's word.
        let Some((witness_count, replies)) = self
            .witnesses
            .collect_replies(&catalog, mark, witness_timeout)
            .await
        else {
            return Ok(true);
        };
        let (nodes, replies): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
        let attachment = match &self.file {
            _ if self.is_attached.load(Relaxed) => Attachment::Attached,
            Some(file) if file.has_other_settings() => Attachment::Relocated,
            Some(_) => Attachment::Restarted,
            None => Attachment::Diskless,
        };
        match judge_store(attachment, witness_count, &replies) {
            StoreVerdict::Shared => {
                self.is_attached.store(true, Relaxed);
                self.confirmed_sequence = mark.sequence;
                Ok(true)
            }
            StoreVerdict::Undecided => Ok(false),
            StoreVerdict::Separate => Err(StoreError::SeparateStore {
                store: store.get_location().to_owned(),
                witnesses: (nodes.into_iter().zip(replies))
                    .filter_map(|(node, reply)| (!reply.has_mark).then_some(node.0))
                    .collect(),
            }),
        }
    }

    async fn save_sequence(&mut self) {
        // An older sequence number is still a valid lower bound, so a full disk stops nothing.
        if let Some(file) = &mut self.file
            && self.is_attached.load(Relaxed)
            && let Err(error) = file.save_mark_sequence(self.confirmed_sequence).await
        {
            tracing::warn!(%error, "cannot record the store's last mark");
        }
    }
}
