//! Loads what the coordinator, the writers and the readers recorded.

use std::fs::File;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use walbroker_core::NodeId;

use super::{Loader, Source};
use crate::checker::evidence::{Acknowledgement, Lag, Opening, TimelinePlacement};
use crate::history::{Entry, Observation, RunEvent, read_history};

impl Loader<'_> {
    pub(super) fn load_run_events(&self, source: &Source) -> Result<()> {
        let mut events = Vec::new();
        source.read_events(|time, event| events.push((time, event)))?;
        for (time, event) in events {
            match event {
                RunEvent::TimelinesPlaced(placements) => {
                    for placement in placements {
                        let mut timeline = self.lock_timeline(placement.timeline)?;
                        timeline.creation_time.get_or_insert(time);
                        add_nodes(&mut timeline.replicas, &placement.replicas);
                        timeline.placements.push(TimelinePlacement {
                            time,
                            replicas: placement.replicas,
                            page_servers: (placement
                                .page_server
                                .into_iter()
                                .chain(placement.follower))
                            .collect(),
                        });
                    }
                }
                RunEvent::TimelinesDeleted(indexes) => {
                    for index in indexes {
                        self.lock_timeline(index)?.deletion_time = Some(time);
                    }
                }
                event => self.run_events.lock().push((time, event)),
            }
        }
        Ok(())
    }

    pub(super) fn load_history(&self, source: &Source) -> Result<()> {
        let mut time = 0;
        // The index of this file's latest opening among those of each timeline.
        let mut opening_indexes = FxHashMap::default();
        read_history(File::open(&source.path)?, |entry| {
            match entry {
                Entry::Time(source_time) => time = source.clock.convert_time(source_time),
                Entry::Offered(count) => *self.offered_count.lock() += count,
                Entry::OfferLag {
                    time,
                    lag,
                    record_count,
                } => self.offer_lags.lock().push(Lag {
                    time: source.clock.convert_time(time),
                    duration: lag,
                    sample_count: record_count,
                }),
                Entry::Timeline(index, observation) => {
                    let mut timeline = self.lock_timeline(index)?;
                    match observation {
                        Observation::Opened {
                            term,
                            end_lsn,
                            content_seed,
                        } => {
                            opening_indexes.insert(index, timeline.openings.len());
                            timeline.openings.push(Opening {
                                time,
                                term,
                                lsn: end_lsn,
                                content_seed,
                                acknowledgements: Vec::new(),
                            });
                        }
                        Observation::Acknowledged { end_lsn, latency } => {
                            let &opening_index = opening_indexes
                                .get(&index)
                                .context("an acknowledgement precedes its opening")?;
                            let record = Acknowledgement {
                                end_lsn,
                                due_time: time.saturating_sub(latency),
                                time,
                            };
                            timeline.openings[opening_index]
                                .acknowledgements
                                .push(record);
                        }
                        Observation::Unacknowledged { latency } => timeline
                            .commit_waits
                            .push(time.saturating_sub(latency)..time),
                        Observation::AppendFailed(failure) => {
                            timeline.append_failures.push((time, failure))
                        }
                        Observation::Read(read) => timeline.reads.push((time, read)),
                        Observation::Probe(read) => timeline.probes.push((time, read)),
                        Observation::Retention(step) => timeline.retention_steps.push((time, step)),
                        Observation::Branch(number, step) => timeline
                            .branches
                            .entry(number)
                            .or_default()
                            .push((time, step)),
                        Observation::FinalReplica { node, progress } => timeline
                            .final_replicas
                            .push((node, progress.map(|progress| *progress))),
                        Observation::FinalSegment { index, checksum } => {
                            timeline.final_segments.push((index, checksum))
                        }
                    }
                }
            }
            Ok(())
        })
    }
}

fn add_nodes(nodes: &mut Vec<NodeId>, added: &[NodeId]) {
    nodes.extend(added);
    nodes.sort_unstable();
    nodes.dedup();
}
