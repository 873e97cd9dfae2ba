//! The code of `docs/rust.md`.

use std::collections::HashMap;
use std::error::Error;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use walbroker_client::{
    Client, ClientError, ClientSettings, ConsumerEvent, ConsumerSpec, Lsn, NodeId, Term,
    TimelineId, TimelineRequest,
};

const CONSUMER_ID: NodeId = NodeId(5000);

pub async fn connect_client(nodes: &[String], tls: Option<&Path>) -> Result<Client, ClientError> {
    let mut settings = ClientSettings::from_nodes(nodes);
    settings.transport.tls_directory = tls.map(Path::to_owned);
    Client::connect(&settings).await
}

pub async fn create_timeline(client: &Client, id: TimelineId) -> Result<(), ClientError> {
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(CONSUMER_ID)),
        ..TimelineRequest::new(id)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await?;
    Ok(())
}

pub async fn write_lines(
    client: &Client,
    timeline: TimelineId,
    lines: &[&str],
) -> Result<Lsn, ClientError> {
    let writer = client.open_writer(timeline).await?;
    let mut end_lsn = writer.get_commit_lsn();
    for line in lines {
        end_lsn = writer.submit_data(format!("{line}\n")).await?;
    }
    loop {
        match writer.wait_for_commit(end_lsn).await {
            Err(error @ ClientError::CommitPending { .. }) => eprintln!("{error}"),
            result => return result,
        }
    }
}

pub async fn copy_logs(
    client: &Client,
    brokers: &[String],
    claim: u64,
    directory: &Path,
) -> Result<(), Box<dyn Error>> {
    let mut consumer = client.create_consumer(brokers, CONSUMER_ID, claim)?;
    let mut catalog = client.get_catalog_client().subscribe();
    catalog.mark_changed();
    let mut files = HashMap::new();
    loop {
        let batch = tokio::select! {
            batch = consumer.next_batch() => batch,
            Ok(()) = catalog.changed() => {
                let catalog = catalog.borrow_and_update().clone();
                for (timeline, _) in files.extract_if(|&id, _| catalog.get_timeline(id).is_none()) {
                    consumer.remove_timeline(timeline);
                }
                for spec in catalog.iter_timelines() {
                    let is_assigned = spec.consumer == ConsumerSpec::External(CONSUMER_ID);
                    if is_assigned && !files.contains_key(&spec.id) {
                        let path = directory.join(spec.id.to_string());
                        let file = File::options().append(true).create(true).open(path)?;
                        file.sync_data()?;
                        File::open(directory)?.sync_all()?;
                        let lsn = spec.start_lsn + file.metadata()?.len();
                        consumer.add_timeline(spec, claim, lsn, Term(0));
                        consumer.report_durable(spec.id, lsn);
                        files.insert(spec.id, file);
                    }
                }
                continue;
            }
        };
        for chunk in batch.chunks {
            let mut file = &files[&chunk.timeline];
            file.write_all(&chunk.data)?;
            file.sync_data()?;
            consumer.report_durable(chunk.timeline, chunk.lsn + chunk.data.len() as u64);
        }
        for event in batch.events {
            if let ConsumerEvent::Fenced { epoch, .. } = event {
                return Err(format!("claim {} has fenced claim {claim}", epoch.claim).into());
            }
        }
    }
}
