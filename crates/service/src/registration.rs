//! Registers a starting node in the catalog, under the rules of [`walbroker_catalog::registration`].

use std::time::Duration;

use walbroker_catalog::registration::{DiskState, ProbeResult, ProbeResults, RegistrationRequest};
use walbroker_catalog::{Catalog, CatalogError, Change};
use walbroker_core::Generation;
use walbroker_remote_store::{CatalogClient, StoreError, retry_transient};

use crate::{FleetSettings, NodeServer, limits};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_secs(10);

impl NodeServer {
    /// Registers the node, and returns its new generation unless it continues that of `disk`.
    /// `save_disk` must be durable. A verified restart at the registered address sends no request.
    pub async fn register_node(
        &self,
        catalog: &CatalogClient,
        settings: &FleetSettings,
        disk: DiskState,
        mut save_disk: impl FnMut(&DiskState) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<Generation>> {
        let mut saved = disk.clone();
        let mut save_changes =
            |disk: &DiskState| match std::mem::replace(&mut saved, disk.clone()) == *disk {
                true => Ok(()),
                false => save_disk(disk),
            };
        let mut request = RegistrationRequest {
            registration: self.registration.clone(),
            disk,
            replaced_generation: settings.replace_generation.map(Generation),
            checks_reachability: !settings.skip_advertise_check,
        };
        let registration = Change::RegisterNode(self.registration.clone());
        let mut current = catalog.get_catalog();
        limits::check_file_limit(current.iter_nodes().count())?;
        let mut new_generation = None;
        if request.is_registered(&current) {
            current.plan_batch([registration])?;
        } else {
            loop {
                current = retry_transient(|| catalog.refresh_for_registration()).await?;
                current.plan_batch([registration.clone()])?;
                if let Some(generation) = request.find_undecided_generation(&current) {
                    let (node, version) = (self.registration.id, current.get_version());
                    let read = || {
                        catalog
                            .get_store()
                            .read_node_history(node, version, generation)
                    };
                    request.cancel_refused_commits(&retry_transient(read).await?);
                }
                let probes = self.probe_addresses(&current).await;
                let request_count = request.disk.history.requests.len();
                let plan = request.plan_commit(&current, probes);
                save_changes(&request.disk)?;
                let changes = match &plan {
                    Ok((changes, _)) => changes.clone(),
                    Err(error) => request.plan_refusal_check(error).ok_or(error.clone())?,
                };
                match catalog.commit_unconditionally(changes.clone()).await {
                    Ok(_) => {
                        (_, new_generation) = plan?;
                        break;
                    }
                    Err(error) if error.is_transient() => {
                        tracing::warn!(%error, "waiting for the object store");
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    Err(error) => {
                        if matches!(
                            error,
                            StoreError::Catalog(_) | StoreError::CatalogRefusal(_)
                        ) {
                            request.cancel_commit(request_count);
                            save_changes(&request.disk)?;
                        }
                        let latest = retry_transient(|| catalog.refresh_for_registration()).await?;
                        let result = latest.plan_batch(changes);
                        if !matches!(result, Err(CatalogError::NodeChanged(_))) {
                            return Err(error.into());
                        }
                    }
                }
            }
        }
        request.complete_registration(new_generation);
        save_changes(&request.disk)?;
        Ok(new_generation)
    }

    async fn probe_addresses(&self, catalog: &Catalog) -> ProbeResults {
        let address = &self.registration.address;
        let advertised = self.probe_address(address).await;
        let mut registered = match catalog.get_node(self.registration.id) {
            Some(spec) if spec.address == *address => advertised,
            Some(spec) => self.probe_address(&spec.address).await,
            None => ProbeResult::Silent,
        };
        // A clone that has the address of its original reaches only itself there.
        if registered == ProbeResult::ThisProcess
            && self.probe_through_peers(catalog).await == ProbeResult::Node(self.registration.id)
        {
            registered = ProbeResult::Node(self.registration.id);
        }
        ProbeResults {
            advertised,
            registered,
        }
    }

    /// Returns once the registered process of this id answers. A displaced node without a disk
    /// waits for this before it exits: a restart that found no answer would take the id back.
    pub async fn wait_for_successor(&self, catalog: &CatalogClient) {
        let id = self.registration.id;
        while let Some(spec) = catalog.get_catalog().get_node(id).cloned()
            && self.probe_address(&spec.address).await != ProbeResult::Node(id)
        {
            tracing::error!(
                "not serving: another process has taken id {id} at {}, and does not answer. If this machine was replaced or cloned, disable its service. To take the id back, restart it",
                spec.address
            );
            tokio::time::sleep(SUCCESSOR_PROBE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests;
