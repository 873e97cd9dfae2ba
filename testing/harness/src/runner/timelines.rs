//! Creates and deletes the timelines of a run, and records where the catalog places them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use walbroker_catalog::{Catalog, ShardServers, TimelineRequest, TimelineSpec};
use walbroker_core::TenantId;
use walbroker_remote_store::StoreError;

use super::coordinator::Coordinator;
use crate::history::{Placement, RunEvent, get_time};
use crate::load::{CHURN_STEP, TimelinePlan, sleep_until};
use crate::polling::POLL_INTERVAL;
use crate::scenario::{ProcessId, Role};

impl Coordinator {
    /// Creates the timelines that have no churn, and returns the writer index of every timeline.
    pub(super) async fn create_initial_timelines(&self) -> Result<Vec<u32>> {
        let timelines = self
            .plan
            .timelines
            .iter()
            .filter(|timeline| timeline.lifetime.is_none());
        self.report_progress(&format!("creating {} timelines", timelines.clone().count()));
        let start_time = get_time();
        let specs = self.create_timelines(timelines).await?;
        // A node that has the version creates each replica on demand, so one stands for all.
        let mut last_timelines = BTreeMap::new();
        for spec in &specs {
            last_timelines.extend(spec.membership.iter_nodes().map(|node| (node, spec.id)));
        }
        futures::future::join_all(last_timelines.into_iter().map(async |(node, timeline)| {
            while !self
                .client
                .get_reader()
                .get_replica_state(node, timeline)
                .await
                .is_ok_and(|state| state.progress.is_verified)
            {
                sleep(POLL_INTERVAL).await;
            }
        }))
        .await;
        self.record_event(&RunEvent::TimelinesCreated {
            duration: get_time() - start_time,
        });
        Ok(self.assign_writers(specs))
    }

    async fn create_timelines(
        &self,
        timelines: impl Iterator<Item = &TimelinePlan>,
    ) -> Result<Vec<TimelineSpec>> {
        let requests = timelines
            .map(|timeline| self.build_request(timeline))
            .collect::<Result<Vec<_>>>()?;
        let mut specs = Vec::new();
        for requests in requests.chunks(walbroker_remote_store::MAX_CHANGES_PER_COMMIT) {
            specs.extend(
                self.client
                    .get_catalog_client()
                    .create_timelines(requests)
                    .await?,
            );
        }
        Ok(specs)
    }

    fn build_request(&self, timeline: &TimelinePlan) -> Result<TimelineRequest> {
        let class = self.plan.get_class(timeline);
        let find_node = |index| {
            let process = ProcessId {
                role: Role::LogNode,
                index,
            };
            self.find_node(process)
                .with_context(|| format!("the pinned replica {process} is not in the fleet"))
        };
        let members = match class.replicas {
            Some([first, second, third]) => {
                Some([find_node(first)?, find_node(second)?, find_node(third)?])
            }
            None => None,
        };
        Ok(TimelineRequest {
            tenant: TenantId(class.tenant),
            segment_size: timeline.segment_size,
            members,
            placement_skew: class.placement_skew,
            ..TimelineRequest::new(timeline.id)
        })
    }

    /// Gives each writer the timelines of page servers that use the same log nodes, so that it
    /// sends few, large batches.
    fn assign_writers(&self, specs: Vec<TimelineSpec>) -> Vec<u32> {
        let catalog = self.client.get_catalog_client().get_catalog();
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for spec in &specs {
            groups
                .entry(catalog.get_consumer_node(spec.consumer))
                .or_default()
                .push(spec);
        }
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_by_cached_key(|group| {
            let mut nodes: Vec<_> = group
                .iter()
                .flat_map(|spec| spec.membership.members)
                .collect();
            let middle = nodes.len() / 2;
            *nodes.select_nth_unstable(middle).1
        });
        let scenario = &self.plan.scenario;
        let classes = scenario.classes.values();
        let pools: Vec<_> = classes.map(|class| scenario.list_writers(class)).collect();
        let mut writer_indexes: Vec<_> = (self.plan.timelines.iter())
            .map(|timeline| {
                let pool = &pools[timeline.class_index];
                pool[timeline.index as usize % pool.len()]
            })
            .collect();
        let timelines: Vec<_> = groups
            .iter()
            .flatten()
            .filter_map(|spec| self.plan.find_timeline(spec.id))
            .filter(|timeline| self.plan.get_class(timeline).writers.is_empty())
            .collect();
        for (rank, timeline) in timelines.iter().enumerate() {
            let pool = &pools[timeline.class_index];
            writer_indexes[timeline.index as usize] = pool[rank * pool.len() / timelines.len()];
        }
        writer_indexes
    }

    /// Creates and deletes the timelines that have a lifetime, until the load ends.
    pub(super) async fn run_churn(&self) -> Result<()> {
        let mut steps: BTreeMap<Duration, [Vec<&TimelinePlan>; 2]> = BTreeMap::new();
        for timeline in &self.plan.timelines {
            let Some(lifetime) = &timeline.lifetime else {
                continue;
            };
            if self.plan.get_class(timeline).creation.is_none() {
                // Creation runs one step early, so that it does not delay the first record.
                let offset = lifetime.start.saturating_sub(CHURN_STEP);
                steps.entry(offset).or_default()[0].push(timeline);
            }
            steps.entry(lifetime.end).or_default()[1].push(timeline);
        }
        for (&offset, [created, deleted]) in steps.range(..self.plan.scenario.duration) {
            sleep_until(self.get_time_at(offset)).await;
            for timelines in created.chunks(walbroker_remote_store::MAX_CHANGES_PER_COMMIT) {
                self.create_with_retries(timelines).await?;
            }
            if !deleted.is_empty() {
                let (indexes, ids): (Vec<_>, Vec<_>) = deleted
                    .iter()
                    .map(|timeline| (timeline.index, timeline.id))
                    .unzip();
                self.record_event(&RunEvent::TimelinesDeleted(indexes));
                self.commit_with_retries(
                    async || {
                        Ok(self
                            .client
                            .get_catalog_client()
                            .delete_timelines(&ids)
                            .await?)
                    },
                    |catalog| catalog.get_timeline(ids[0]).is_none(),
                )
                .await?;
            }
        }
        Ok(())
    }

    /// Creates each timeline of the classes with `creation` when it is due, whatever the others do.
    pub(super) async fn run_creations(&self) -> Result<()> {
        let timelines = self.plan.timelines.iter();
        let mut creations: Vec<_> = timelines
            .filter(|timeline| self.plan.get_class(timeline).creation.is_some())
            .filter_map(|timeline| Some((timeline.lifetime.as_ref()?.start, timeline)))
            .collect();
        creations.sort_by_key(|creation| creation.0);
        let due_timelines = stream::iter(creations).then(async |(offset, timeline)| {
            // A timer takes a millisecond, even if its time has passed.
            if get_time() < self.get_time_at(offset) {
                sleep_until(self.get_time_at(offset)).await;
            }
            Ok(timeline)
        });
        due_timelines
            .try_for_each_concurrent(None, async |timeline| {
                self.create_with_retries(&[timeline]).await
            })
            .await
    }

    async fn create_with_retries(&self, timelines: &[&TimelinePlan]) -> Result<()> {
        self.commit_with_retries(
            async || {
                self.create_timelines(timelines.iter().copied())
                    .await
                    .map(drop)
            },
            |catalog| catalog.get_timeline(timelines[0].id).is_some(),
        )
        .await
    }

    /// Repeats `commit` after a transient error, until the run's deadline. Such an attempt may still
    /// take effect, which makes the later ones fail, so `is_applied` also ends the retries.
    async fn commit_with_retries(
        &self,
        commit: impl AsyncFn() -> Result<()>,
        is_applied: impl Fn(&Catalog) -> bool,
    ) -> Result<()> {
        let mut is_uncertain = false;
        while let Err(error) = commit().await {
            is_uncertain |= error.downcast_ref().is_some_and(StoreError::is_transient);
            if !self.retries_catalog_changes || !is_uncertain || self.get_deadline() < get_time() {
                return Err(error);
            }
            sleep(POLL_INTERVAL).await;
            if is_applied(&self.client.get_catalog_client().get_catalog()) {
                break;
            }
        }
        Ok(())
    }

    /// Records the nodes of each timeline whenever they change. It returns only with an error.
    pub(super) async fn record_placements(&self) -> Result<()> {
        let mut updates = self.client.get_catalog_client().subscribe();
        let mut previous = std::sync::Arc::new(Catalog::default());
        let mut shards = BTreeMap::new();
        let find_servers =
            |shards: &BTreeMap<_, ShardServers>, spec: &TimelineSpec| match spec.consumer {
                walbroker_catalog::ConsumerSpec::Shard(shard) => shards.get(&shard).copied(),
                walbroker_catalog::ConsumerSpec::External(_) => None,
            };
        loop {
            let catalog = updates.borrow_and_update().clone();
            let mut specs: Vec<_> = catalog
                .iter_timeline_changes(&previous)
                .filter_map(|(_, spec)| spec)
                .collect();
            if !catalog.has_same_fleet(&previous) {
                let previous_shards =
                    std::mem::replace(&mut shards, catalog.compute_shard_servers());
                let mut changed_shards = shards.clone();
                changed_shards.retain(|shard, servers| previous_shards.get(shard) != Some(servers));
                specs.extend(
                    catalog
                        .iter_timelines()
                        .filter(|spec| find_servers(&changed_shards, spec).is_some()),
                );
            }
            let placements = specs.into_iter().filter_map(|spec| {
                Some(Placement {
                    timeline: self.plan.find_timeline(spec.id)?.index,
                    replicas: spec.membership.iter_nodes().collect(),
                    page_server: catalog.get_consumer_node(spec.consumer),
                    follower: find_servers(&shards, &spec).and_then(|servers| servers.follower),
                })
            });
            let placements: Vec<_> = placements.collect();
            let churned = placements.iter().filter(|placement| {
                self.plan.timelines[placement.timeline as usize]
                    .lifetime
                    .is_some()
            });
            self.churned_replicas
                .borrow_mut()
                .extend(churned.map(|placement| (placement.timeline, placement.replicas.clone())));
            self.record_event(&RunEvent::TimelinesPlaced(placements));
            previous = catalog;
            updates.changed().await?;
        }
    }
}
