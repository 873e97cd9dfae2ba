//! Loads what log nodes, page servers and the S3 service recorded.

use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::Result;
use serde::Deserialize;
use walbroker_client_core::consumer::ChangeReason;
use walbroker_core::{NodeId, ShardId, TimelineId};
use walbroker_log_node_core::{Event, UploadOutcome};
use walbroker_page_core::{AppliedLogDecoder, AppliedRange, PageServerEvent};
use walbroker_remote_store::keys::{CHECKPOINTS_PREFIX, parse_partial_key, parse_segment_key};

use super::{Loader, Source, read_json_lines};
use crate::checker::evidence::{
    Adoption, Checkpoint, Chunk, Lag, LeaseUse, ManifestCommit, SegmentPut, SourceChange,
    StoreEvidence, Stream, StreamLease, TimelineEvidence, Trim,
};
use crate::history::Micros;
use crate::store_service::{RequestMethod, RequestOutcome, RequestRecord};

/// The part of a page server's event log that names its sources.
#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum SourceEvent {
    SourceChanged {
        timeline: TimelineId,
        previous: Option<NodeId>,
        source: NodeId,
        reason: ChangeReason,
    },
    #[serde(other)]
    Other,
}

/// A scenario can run the nodes of an earlier release.
#[derive(Deserialize)]
#[serde(untagged, expecting = "an event of a log node")]
enum LogNodeEvent {
    Current(Event),
    Retired(RetiredEvent),
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum RetiredEvent {
    ExtentRelocated,
}

impl Loader<'_> {
    pub(super) fn load_log_node_events(&self, source: &Source, node: NodeId) -> Result<()> {
        let handle_event = |time, event| match event {
            Event::Trimmed { timeline, lsn } => self.update_timeline(timeline, |timeline| {
                timeline.trims.push(Trim { time, node, lsn })
            }),
            Event::LeaseAcquired {
                timeline, epoch, ..
            } => self.update_timeline(timeline, |timeline| {
                timeline.leases.push(LeaseUse { time, node, epoch })
            }),
            Event::UploadStarted {
                timeline,
                epoch,
                segment,
            } => self.update_timeline(timeline, |timeline| {
                timeline
                    .upload_starts
                    .push((segment, LeaseUse { time, node, epoch }))
            }),
            Event::UploadFinished {
                timeline,
                segment,
                outcome: UploadOutcome::Stored,
            } => {
                self.update_timeline(timeline, |timeline| {
                    timeline.upload_completions.push((segment, time))
                });
            }
            Event::AlarmRaised { timeline, alarm } => self.update_timeline(timeline, |timeline| {
                timeline.alarms.push((node, alarm.to_string()))
            }),
            Event::DiskBudgetExceeded { peak_bytes } => {
                self.disk_peaks.lock().push((time, node, peak_bytes))
            }
            _ => {}
        };
        source.read_events(|time, event| {
            if let LogNodeEvent::Current(event) = event {
                handle_event(time, event)
            }
        })
    }

    pub(super) fn load_page_server_events(
        &self,
        source: &Source,
        page_server: NodeId,
    ) -> Result<()> {
        self.load_source_changes(source, page_server)?;
        source.read_events(|time, event| {
            let (commit, positions) = match event {
                PageServerEvent::ShardClaimed {
                    shard,
                    claim,
                    positions,
                } => (
                    ManifestCommit {
                        shard,
                        manifest: claim,
                        claim,
                    },
                    positions,
                ),
                PageServerEvent::CheckpointCommitted {
                    shard,
                    claim,
                    manifest,
                    positions,
                } => (
                    ManifestCommit {
                        shard,
                        manifest,
                        claim,
                    },
                    positions,
                ),
                PageServerEvent::PositionAdopted {
                    shard,
                    manifest,
                    timeline,
                    lsn,
                } => {
                    let adoption = Adoption {
                        time,
                        page_server,
                        shard,
                        manifest,
                        lsn,
                    };
                    return self
                        .update_timeline(timeline, |timeline| timeline.adoptions.push(adoption));
                }
                PageServerEvent::ShardReleased { .. } | PageServerEvent::Other => return,
            };
            self.manifest_commits.lock().push(commit);
            for (timeline, lsn) in positions {
                self.update_timeline(timeline, |timeline| {
                    timeline.checkpoints.push(Checkpoint {
                        time,
                        lsn,
                        commit,
                        page_server,
                    })
                });
            }
        })
    }

    fn load_source_changes(&self, file: &Source, page_server: NodeId) -> Result<()> {
        file.read_events(|time, event| match event {
            SourceEvent::SourceChanged {
                timeline,
                previous,
                source,
                reason,
            } if previous != Some(source) => {
                let change = SourceChange {
                    time,
                    page_server,
                    previous,
                    source,
                    reason,
                };
                self.update_timeline(timeline, |timeline| timeline.source_changes.push(change))
            }
            _ => {}
        })
    }

    pub(super) fn load_applied_log(&self, source: &Source) -> Result<()> {
        let mut input = BufReader::with_capacity(1 << 20, File::open(&source.path)?);
        let mut decoder = AppliedLogDecoder::default();
        let mut process_numbers = rustc_hash::FxHashMap::default();
        let mut range_count = 0;
        while let chunk @ [_, ..] = input.fill_buf()? {
            decoder.decode_chunk(chunk, |range| {
                let is_same_process = process_numbers.insert(range.timeline, range.process_number)
                    == Some(range.process_number);
                range_count += 1;
                self.update_timeline(range.timeline, |timeline| {
                    extend_lease(&mut timeline.stream_leases, &range, range_count - 1);
                    add_range(
                        timeline,
                        source.convert_nanos(range.monotonic_nanos),
                        range,
                        is_same_process,
                    )
                });
            })?;
            input.consume(input.buffer().len());
        }
        Ok(())
    }

    pub(super) fn load_store_requests(&self, source: &Source) -> Result<()> {
        let mut store = StoreEvidence::default();
        read_json_lines(&source.path, |record: RequestRecord| {
            let time = source.convert_nanos(record.received_nanos);
            store.requests.push((time, record.method));
            if (record.method, record.outcome) == (RequestMethod::Get, RequestOutcome::NotFound) {
                return;
            }
            store.lags.extend(record.lag_micros.map(|duration| Lag {
                time,
                duration,
                sample_count: 1,
            }));
            if record.key.starts_with(CHECKPOINTS_PREFIX) {
                store.checkpoint_traffic_bytes += record.byte_count;
            }
            if (record.method, record.outcome) == (RequestMethod::Delete, RequestOutcome::Succeeded)
                && let Some((timeline, index)) = parse_segment_key(&record.key)
            {
                self.update_timeline(timeline, |timeline| {
                    timeline.segment_deletions.push((index, time))
                });
            }
            if record.method != RequestMethod::Put {
                return;
            }
            let has_effect = matches!(
                record.outcome,
                RequestOutcome::Created | RequestOutcome::Overwritten
            );
            let creation_time = has_effect.then(|| source.convert_nanos(record.completed_nanos));
            if let Some((timeline, index)) = parse_segment_key(&record.key) {
                let put = SegmentPut {
                    index,
                    byte_count: record.byte_count,
                    body_hash: record.content_hash,
                    creation_time,
                };
                self.update_timeline(timeline, |timeline| timeline.puts.push(put));
            } else if has_effect && parse_partial_key(&record.key).is_some() {
                store.partial_bytes += record.byte_count;
            } else if let Some((manifest, time)) =
                parse_manifest_key(&record.key).zip(creation_time)
            {
                store.manifest_creation_times.insert(manifest, time);
                let writer = record.caller.strip_prefix("page-server-");
                let writer = writer.and_then(|id| id.parse().ok());
                store
                    .manifest_writers
                    .extend(writer.map(|node| (manifest, node)));
            }
        })?;
        anyhow::ensure!(
            self.store.lock().replace(store).is_none(),
            "the evidence has two request logs"
        );
        Ok(())
    }
}

fn parse_manifest_key(key: &str) -> Option<(ShardId, u64)> {
    let (shard, number) = key
        .strip_prefix(CHECKPOINTS_PREFIX)?
        .split_once("/manifests/")?;
    Some((shard.parse().ok()?, number.parse().ok()?))
}

fn extend_lease(leases: &mut Vec<StreamLease>, range: &AppliedRange, index: u64) {
    let (process, counter) = (
        (range.node, range.process_number.into()),
        range.epoch.counter,
    );
    match (leases.iter_mut()).rfind(|it| (it.process, it.counter) == (process, counter)) {
        Some(lease) => lease.range_indexes.end = index + 1,
        None => leases.push(StreamLease {
            process,
            counter,
            range_indexes: index..index + 1,
        }),
    }
}

/// Extends the page server's latest stream, or starts a new one after a gap, another claim, a new
/// term, a third lease or a restart.
fn add_range(
    timeline: &mut TimelineEvidence,
    time: Micros,
    range: AppliedRange,
    is_same_process: bool,
) {
    let AppliedRange {
        node,
        source,
        term,
        epoch,
        start_lsn,
        byte_count,
        checksum,
        ..
    } = range;
    let chunk = (byte_count > 0).then_some(Chunk {
        time,
        byte_count,
        checksum,
    });
    let end_lsn = start_lsn + u64::from(byte_count);
    match timeline
        .streams
        .iter_mut()
        .rfind(|stream| stream.page_server == node)
    {
        Some(stream)
            if is_same_process
                && (stream.epoch.claim, stream.term, stream.end_lsn)
                    == (epoch.claim, term, start_lsn)
                && (stream.iter_leases().any(|lease| lease == (source, epoch))
                    || (stream.other_lease.is_none() && stream.source != source)) =>
        {
            if stream.source != source {
                stream.other_lease = Some((source, epoch));
            }
            stream.end_lsn = end_lsn;
            stream.chunks.extend(chunk);
        }
        _ => timeline.streams.push(Stream {
            time,
            page_server: node,
            source,
            term,
            epoch,
            other_lease: None,
            lsn: start_lsn,
            end_lsn,
            chunks: Vec::from_iter(chunk),
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_of_an_earlier_release_is_accepted_and_an_unknown_one_is_refused() {
        let parse_event = |name: &str| {
            let text = format!(r#"{{"event":"{name}","timeline":"{:032}","lsn":1}}"#, 1);
            serde_json::from_str::<LogNodeEvent>(&text).ok()
        };
        let event = parse_event("trimmed");
        assert!(matches!(event, Some(LogNodeEvent::Current(_))));
        let event = parse_event("extent_relocated");
        assert!(matches!(event, Some(LogNodeEvent::Retired(_))));
        assert!(parse_event("unknown").is_none());
    }
}
