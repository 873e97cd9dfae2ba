//! The driver of a [`Census`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use tonic::transport::Channel;
use walbroker_catalog::Catalog;
use walbroker_core::{Lsn, NodeId, TenantId};
use walbroker_log_node_core::usage::{Census, Positions, Probe, UsageReport};
use walbroker_proto::v1::usage_client::UsageClient;
use walbroker_proto::v1::{GetReplicaPositionsRequest, GetReplicaPositionsResponse};
use walbroker_proto::{Identity, format_error_chain};

use super::UsageNode;

/// One step keeps the runtime's thread for a few milliseconds.
const STEP_TIMELINE_COUNT: usize = 16_384;
/// The probes that wait for a repetition take 80 bytes each.
const MAX_UNANSWERED_COUNT: usize = 4_000_000;
/// A node that exceeds it is skipped for the rest of the round.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica learns of a commit within about this long.
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct CensusDriver<'a> {
    usage: &'a UsageNode,
    census: Census,
    clients: BTreeMap<NodeId, UsageClient<Channel>>,
    /// The nodes that have failed in this round, with the cause.
    failures: BTreeMap<NodeId, String>,
}

impl UsageNode {
    /// Asks about every timeline once, and repeats the unanswered questions for `retry_duration`. Also
    /// returns the failures of the last round.
    pub(super) async fn run_census(
        &self,
        catalog: Arc<Catalog>,
        tenant: Option<TenantId>,
        retry_duration: Duration,
    ) -> anyhow::Result<(UsageReport, BTreeMap<NodeId, String>)> {
        let mut driver = CensusDriver {
            usage: self,
            census: spawn_blocking(move || Census::new(Catalog::clone(&catalog), tenant)).await?,
            clients: BTreeMap::new(),
            failures: BTreeMap::new(),
        };
        let (mut probes, mut unanswered) = (Vec::new(), Vec::new());
        while let Some(next_probes) = driver.census.take_probes(STEP_TIMELINE_COUNT) {
            probes.extend(next_probes);
            if probes.len() >= STEP_TIMELINE_COUNT {
                unanswered.extend(driver.ask_nodes(std::mem::take(&mut probes)).await);
                ensure!(
                    unanswered.len() <= MAX_UNANSWERED_COUNT,
                    "over {MAX_UNANSWERED_COUNT} timelines have no answer from two verified replicas"
                );
            }
            tokio::task::yield_now().await;
        }
        unanswered.extend(driver.ask_nodes(probes).await);
        let deadline = Instant::now() + retry_duration;
        while Instant::now() < deadline
            && (!unanswered.is_empty()
                || driver.census.awaits_deletion(&self.catalog.get_catalog()))
        {
            tokio::time::sleep(RETRY_DELAY).await;
            // Asking a node that has failed costs its timeout, so the first repetitions omit it.
            if Instant::now() + retry_duration > deadline + NODE_TIMEOUT / 2 {
                driver.failures.clear();
            }
            for chunk in std::mem::take(&mut unanswered).chunks(STEP_TIMELINE_COUNT) {
                unanswered.extend(driver.ask_nodes(chunk.to_vec()).await);
            }
        }
        let (census, current) = (driver.census, self.catalog.get_catalog());
        let report = spawn_blocking(move || census.finish_report(&current, &unanswered)).await?;
        Ok((report, driver.failures))
    }
}

impl CensusDriver<'_> {
    /// Returns the probes to repeat.
    async fn ask_nodes(&mut self, probes: Vec<Probe>) -> Vec<Probe> {
        let mut requests = BTreeMap::<NodeId, Vec<u8>>::new();
        for Probe { spec, .. } in &probes {
            for node in spec.membership.iter_nodes() {
                let timelines = requests.entry(node).or_default();
                timelines.extend(u128::from(spec.id).to_be_bytes());
            }
        }
        requests.retain(|node, _| !self.failures.contains_key(node));
        let calls = requests.into_iter().map(|(node, timelines)| {
            let client = self.connect_node(node);
            async move { (node, fetch_positions(client, timelines).await) }
        });
        let mut answers = BTreeMap::new();
        for (node, result) in join_all(Vec::from_iter(calls)).await {
            match result {
                Ok(positions) => drop(answers.insert(node, positions.into_iter())),
                Err(error) => {
                    self.clients.remove(&node);
                    self.failures.insert(node, error.to_string());
                }
            }
        }
        let take_answer = |node, _| answers.get_mut(&node)?.next()?;
        self.census
            .handle_answers(probes, &self.usage.catalog.get_catalog(), take_answer)
    }

    fn connect_node(&mut self, node: NodeId) -> anyhow::Result<UsageClient<Channel>> {
        if !self.clients.contains_key(&node) {
            let catalog = self.usage.catalog.get_catalog();
            let address = &catalog.require_node(node)?.address;
            let channel = self
                .usage
                .transport
                .create_lazy_channel(address, Identity::LogNode(node))?;
            self.clients.insert(node, UsageClient::new(channel));
        }
        Ok(self.clients[&node].clone())
    }
}

async fn fetch_positions(
    client: anyhow::Result<UsageClient<Channel>>,
    timelines: Vec<u8>,
) -> anyhow::Result<Vec<Option<Positions>>> {
    let request = GetReplicaPositionsRequest {
        timelines: timelines.into(),
    };
    let response = timeout(NODE_TIMEOUT, client?.get_replica_positions(request)).await;
    let response =
        response.context("no answer in time")?.map_err(
            |status| match std::error::Error::source(&status) {
                Some(source) => anyhow!(format_error_chain(source)),
                None => anyhow!("{}", status.message()),
            },
        )?;
    Ok(decode_positions(response.into_inner()))
}

pub(super) fn encode_positions(answers: &[Option<Positions>]) -> GetReplicaPositionsResponse {
    let list_lsns = |it: &Positions| [it.flush_lsn, it.commit_lsn, it.uploaded_lsn, it.start_lsn];
    GetReplicaPositionsResponse {
        is_verified: answers.iter().map(Option::is_some).collect(),
        lsns: answers
            .iter()
            .flatten()
            .flat_map(list_lsns)
            .map(|lsn| lsn.0)
            .collect(),
    }
}

fn decode_positions(response: GetReplicaPositionsResponse) -> Vec<Option<Positions>> {
    let mut rows = response.lsns.as_chunks::<4>().0.iter();
    let decode_row = |is_verified: bool| {
        let [flush_lsn, commit_lsn, uploaded_lsn, start_lsn] =
            is_verified.then(|| rows.next())??.map(Lsn);
        Some(Positions {
            flush_lsn,
            commit_lsn,
            uploaded_lsn,
            start_lsn,
        })
    };
    response.is_verified.into_iter().map(decode_row).collect()
}
