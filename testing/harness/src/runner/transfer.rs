//! Copies the audit files of other machines to the load generator's, and relates their clocks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Request, Response, Status};
use walbroker_proto::v1::evidence_client::EvidenceClient;
use walbroker_proto::v1::evidence_server::{Evidence, EvidenceServer};
use walbroker_proto::v1::{
    AppendEvidenceRequest, AppendEvidenceResponse, GetEvidenceTimeRequest, GetEvidenceTimeResponse,
};
use walbroker_proto::{Identity, Routes, Transport};

use crate::history::{CLOCK_FILE, ClockSample, get_time};

/// The pause between two passes over a forwarded directory.
pub(super) const FORWARD_INTERVAL: Duration = Duration::from_millis(200);
const PASS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHUNK_BYTES: u64 = 1 << 20;

/// Its content distinguishes a replaced machine's directory from that of its predecessor.
const SOURCE_ID_FILE: &str = ".source-id";

struct Collector {
    /// The lock keeps a retried request from racing with its original.
    evidence_directory: Mutex<PathBuf>,
    transport: Transport,
}

#[async_trait::async_trait]
impl Evidence for Collector {
    async fn get_time(
        &self,
        _: Request<GetEvidenceTimeRequest>,
    ) -> Result<Response<GetEvidenceTimeResponse>, Status> {
        Ok(Response::new(GetEvidenceTimeResponse {
            micros: get_time(),
        }))
    }

    async fn append_file(
        &self,
        request: Request<AppendEvidenceRequest>,
    ) -> Result<Response<AppendEvidenceResponse>, Status> {
        if let Identity::Writer(_) | Identity::Consumer(..) =
            self.transport.get_identity(&request)?
        {
            return Err(Status::permission_denied(
                "a tenant's certificate cannot add evidence",
            ));
        }
        let AppendEvidenceRequest {
            source_id,
            file_name,
            offset,
            data,
        } = request.into_inner();
        if !is_valid_name(&file_name) {
            return Err(Status::invalid_argument(format!(
                "invalid file_name {file_name:?}"
            )));
        }
        let evidence_directory = self.evidence_directory.lock();
        let directory = evidence_directory.join(format!("machine-{source_id:016x}"));
        fs::create_dir_all(&directory)?;
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(directory.join(file_name))?;
        if file.metadata()?.len() == offset {
            file.write_all(&data)?;
        }
        Ok(Response::new(AppendEvidenceResponse {
            length: file.metadata()?.len(),
        }))
    }
}

fn is_valid_name(name: &str) -> bool {
    name.starts_with(|first| first != '.')
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// Writes what [`forward_evidence`] sends into subdirectories of `evidence_directory`, forever.
pub async fn collect_evidence(
    transport: Transport,
    listener: TcpListener,
    evidence_directory: PathBuf,
) -> Result<()> {
    let collector = Collector {
        evidence_directory: Mutex::new(evidence_directory),
        transport: transport.clone(),
    };
    let routes = Routes::new(EvidenceServer::new(collector));
    Ok(transport
        .serve_routes(listener, routes, std::future::pending())
        .await?)
}

/// Sends each file of `directory` to the collector as it grows, with samples of both clocks. It
/// retries forever, and resumes where an earlier process stopped.
pub async fn forward_evidence(
    transport: &Transport,
    collector_address: &str,
    directory: &Path,
) -> Result<()> {
    let source_id =
        load_source_id(directory).with_context(|| format!("cannot use {}", directory.display()))?;
    let mut offsets = BTreeMap::new();
    loop {
        let client =
            EvidenceClient::new(transport.create_lazy_channel(collector_address, Identity::Admin)?);
        let mut forwarder = Forwarder {
            client,
            directory,
            source_id,
            offsets: &mut offsets,
        };
        let error = loop {
            sleep(FORWARD_INTERVAL).await;
            if let Err(error) = timeout(PASS_TIMEOUT, forwarder.forward_files())
                .await
                .map_err(Into::into)
                .flatten()
            {
                break error;
            }
        };
        tracing::error!("cannot forward the evidence to {collector_address}: {error:#}");
    }
}

fn load_source_id(directory: &Path) -> Result<u64> {
    let path = directory.join(SOURCE_ID_FILE);
    if !path.try_exists()? {
        fs::create_dir_all(directory)?;
        fs::write(&path, rand::random::<u64>().to_string())?;
    }
    Ok(fs::read_to_string(path)?.parse()?)
}

struct Forwarder<'a> {
    client: EvidenceClient<Channel>,
    directory: &'a Path,
    source_id: u64,
    /// The length of the collector's copy of each file.
    offsets: &'a mut BTreeMap<String, u64>,
}

impl Forwarder<'_> {
    async fn forward_files(&mut self) -> Result<()> {
        self.sample_clocks().await?;
        // No other file can be interpreted without this one.
        self.forward_file(CLOCK_FILE).await?;
        for entry in fs::read_dir(self.directory)? {
            let entry = entry?;
            if entry.file_type()?.is_file()
                && let Some(name) = entry
                    .file_name()
                    .to_str()
                    .filter(|name| is_valid_name(name))
            {
                self.forward_file(name).await?;
            }
        }
        Ok(())
    }

    async fn sample_clocks(&mut self) -> Result<()> {
        let send_time = get_time();
        let local_time = self
            .client
            .get_time(GetEvidenceTimeRequest {})
            .await?
            .into_inner()
            .micros;
        let round_trip = get_time() - send_time;
        let line = serde_json::to_string(&ClockSample {
            remote_time: send_time + round_trip / 2,
            local_time,
            round_trip,
        })? + "\n";
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(self.directory.join(CLOCK_FILE))?;
        Ok(file.write_all(line.as_bytes())?)
    }

    async fn forward_file(&mut self, name: &str) -> Result<()> {
        let mut file = File::open(self.directory.join(name))?;
        let offset = self.offsets.entry(name.to_owned()).or_default();
        while *offset < file.metadata()?.len() {
            let mut data = Vec::new();
            file.seek(SeekFrom::Start(*offset))?;
            let byte_count = (&file).take(MAX_CHUNK_BYTES).read_to_end(&mut data)?;
            let request = AppendEvidenceRequest {
                source_id: self.source_id,
                file_name: name.to_owned(),
                offset: *offset,
                data: data.into(),
            };
            *offset = self.client.append_file(request).await?.into_inner().length;
            if (byte_count as u64) < MAX_CHUNK_BYTES {
                break;
            }
        }
        Ok(())
    }
}
