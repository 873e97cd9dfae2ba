//! Registers a starting node in the catalog, under the rules of [`walbroker_core::admission`].

use std::time::Duration;

use walbroker_core::Generation;
use walbroker_core::admission::{
    AdmissionError, Applicant, DiskState, Occupant, Occupants, RegistrationHistory,
};
use walbroker_core::catalog::{Catalog, CatalogError, Change};
use walbroker_remote_store::{CatalogClient, retry_transient};

use crate::{FleetSettings, NodeServer, limits};

const RETRY_DELAY: Duration = Duration::from_millis(500);
const SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_secs(10);

impl NodeServer {
    /// Registers the node, and returns its new generation unless it continues that of `disk`.
    /// `save_history` must be durable. A verified restart at the registered address sends no request.
    pub async fn register_node(
        &self,
        catalog: &CatalogClient,
        settings: &FleetSettings,
        disk: DiskState,
        save_history: impl Fn(&RegistrationHistory) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<Generation>> {
        let (id, address) = (self.registration.id, &self.registration.address);
        let mut applicant = Applicant {
            registration: self.registration.clone(),
            disk,
            replaced_generation: settings.replace_generation.map(Generation),
            checks_reachability: !settings.skip_advertise_check,
        };
        let registration = Change::RegisterNode(self.registration.clone());
        let mut current = catalog.get_catalog();
        limits::check_file_limit(current.iter_nodes().count())?;
        let mut new_generation = None;
        if applicant.is_registered(&current) {
            current.plan_batch([registration])?;
        } else {
            loop {
                current = retry_transient(|| catalog.refresh_catalog()).await?;
                current.plan_batch([registration.clone()])?;
                let occupants = self.probe_occupants(&current).await;
                if let Err(error) = applicant.check_admission(&current, occupants) {
                    if matches!(error, AdmissionError::IdInUse(_)) {
                        applicant.disk.history.is_duplicate = true;
                        save_history(&applicant.disk.history)?;
                    }
                    return Err(error.into());
                }
                let expected = current.get_node(id).cloned();
                let generation = expected
                    .as_ref()
                    .map_or(Generation(0), |spec| spec.generation);
                new_generation =
                    (!applicant.keeps_generation(expected.as_ref())).then(|| generation.next());
                let request = (address.clone(), new_generation.unwrap_or(generation));
                let history = &mut applicant.disk.history;
                if !history.requests.contains(&request) {
                    history.requests.push(request);
                    save_history(history)?;
                }
                let mut changes = vec![
                    Change::RequireNode { node: id, expected },
                    registration.clone(),
                ];
                changes.extend(new_generation.map(|_| Change::AdvanceGeneration(id)));
                match catalog.commit_unconditionally(changes.clone()).await {
                    Ok(_) => break,
                    Err(error) if error.is_transient() => {
                        tracing::warn!(%error, "waiting for the object store");
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    Err(error) => {
                        let latest = retry_transient(|| catalog.refresh_catalog()).await?;
                        let result = latest.plan_batch(changes);
                        if !matches!(result, Err(CatalogError::NodeChanged(_))) {
                            return Err(error.into());
                        }
                    }
                }
            }
        }
        let generation = new_generation.unwrap_or(applicant.disk.generation);
        let history = RegistrationHistory {
            requests: vec![(address.clone(), generation)],
            is_duplicate: false,
        };
        if history != applicant.disk.history {
            save_history(&history)?;
        }
        Ok(new_generation)
    }

    async fn probe_occupants(&self, catalog: &Catalog) -> Occupants {
        let address = &self.registration.address;
        let advertised = self.probe_address(address).await;
        let registered = match catalog.get_node(self.registration.id) {
            Some(spec) if spec.address == *address => advertised,
            Some(spec) => self.probe_address(&spec.address).await,
            None => Occupant::Silent,
        };
        Occupants {
            advertised,
            registered,
        }
    }

    /// Returns once the registered process of this id answers. A displaced node without a disk
    /// waits for this before it exits: a restart that found no answer would take the id back.
    pub async fn wait_for_successor(&self, catalog: &CatalogClient) {
        let id = self.registration.id;
        while let Some(spec) = catalog.get_catalog().get_node(id).cloned()
            && self.probe_address(&spec.address).await != Occupant::Node(id)
        {
            tracing::error!(
                "not serving: another process has taken id {id} at {}, and does not answer. If this machine was replaced or cloned, disable its service. To take the id back, restart it",
                spec.address
            );
            tokio::time::sleep(SUCCESSOR_PROBE_INTERVAL).await;
        }
    }
}
