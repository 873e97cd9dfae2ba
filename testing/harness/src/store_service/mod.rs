//! A local S3 service that injects faults and records every request.
//!
//! It serves one bucket, and accepts any access key id as the name of a caller. Its objects are
//! in memory or in files that are not synced, and last only as long as the service.

mod faults;
mod handler;
mod latency;
mod multipart;
mod objects;
mod record;
mod router;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use faults::{FaultId, FaultRule, StoreFault};
use handler::{Handler, LOST_REPLY_STATUS, REFUSAL_STATUS, State};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
pub use latency::StoreLatency;
pub use objects::ObjectSummary;
pub use record::{RequestMethod, RequestOutcome, RequestRecord};
pub use router::route_requests;
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use walbroker_remote_store::{StoreCredentials, StoreSettings};

const BUCKET: &str = "walbroker";

/// How to start a [`StoreService`].
#[derive(Clone)]
pub struct StoreServiceSettings {
    /// The parent of a temporary directory for the objects that do not fit in memory.
    pub directory: PathBuf,
    /// The bytes of objects to keep in memory. The default is an eighth of the machine's.
    pub memory_limit: Option<u64>,
    pub listen: SocketAddr,
    /// Seeds the latency, and the faults that have a probability.
    pub seed: u64,
    /// Delays every request. It is not a fault, and the delays of faults add to it.
    pub latency: StoreLatency,
    /// How far the modification times of objects are behind this machine's clock.
    pub clock_lag: std::time::Duration,
    /// The secret of every caller.
    pub secret_access_key: String,
}

impl StoreServiceSettings {
    /// Selects a free port on loopback.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            memory_limit: None,
            seed: 0,
            latency: StoreLatency::default(),
            clock_lag: std::time::Duration::ZERO,
            secret_access_key: format!("{:032x}", rand::random::<u128>()),
        }
    }
}

/// A running S3 service on threads of its own. Dropping it stops it and deletes its objects.
pub struct StoreService {
    state: Arc<State>,
    address: SocketAddr,
    /// `None` only during drop.
    runtime: Option<Runtime>,
    _directory: tempfile::TempDir,
}

impl StoreService {
    /// Starts the service, which accepts requests when this returns.
    pub fn start(settings: StoreServiceSettings) -> io::Result<Self> {
        std::fs::create_dir_all(&settings.directory)?;
        let directory = tempfile::tempdir_in(&settings.directory)?;
        let state = Arc::new(State::new(directory.path().to_owned(), &settings));
        let mut builder = S3ServiceBuilder::new(Handler(state.clone()));
        builder.set_auth(Handler(state.clone()));

        let listener = std::net::TcpListener::bind(settings.listen)?;
        // A whole fleet connects at once, which would overflow the default backlog of 128.
        rustix::net::listen(&listener, 4096)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(8)
            .max_blocking_threads(16)
            .thread_name("store-service")
            .enable_all()
            .build()?;
        runtime.spawn(accept_connections(listener, builder.build()));
        Ok(Self {
            state,
            address,
            runtime: Some(runtime),
            _directory: directory,
        })
    }

    /// Returns the address on which the service listens.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the settings of a client named `caller`, in letters, digits, `-` and `_`.
    pub fn get_store_settings(&self, caller: &str) -> StoreSettings {
        StoreSettings {
            store: Some(format!("s3://{BUCKET}")),
            store_endpoint: Some(format!("http://{}", self.address)),
            store_timeout: None,
            credentials: Some(StoreCredentials {
                access_key_id: caller.to_owned(),
                secret_access_key: self.state.secret_access_key.clone(),
            }),
        }
    }

    /// Returns the variables that hold the credentials of a child process named `caller`.
    pub fn get_environment(&self, caller: &str) -> Vec<(String, String)> {
        vec![
            ("AWS_ACCESS_KEY_ID".to_owned(), caller.to_owned()),
            (
                "AWS_SECRET_ACCESS_KEY".to_owned(),
                self.state.secret_access_key.clone(),
            ),
        ]
    }

    /// Applies `rule` to later requests. The delays of all matching rules add up, and the oldest
    /// matching rule of any other kind decides the result.
    pub fn add_fault(&self, rule: FaultRule) -> FaultId {
        self.state.faults.lock().add_rule(rule)
    }

    /// Ends a fault and releases the requests that it stalls.
    pub fn remove_fault(&self, id: FaultId) {
        self.state.faults.lock().retain_rules(|other| other != id);
    }

    /// Ends all faults.
    pub fn clear_faults(&self) {
        self.state.faults.lock().retain_rules(|_| false);
    }

    /// Returns whether [`StoreFault::Stall`] has ever delayed a request for `key`.
    pub fn has_stalled_request(&self, key: &str) -> bool {
        self.state.stalled_keys.lock().contains(key)
    }

    /// Returns the records since the last call, in order of completion.
    pub fn take_records(&self) -> Vec<RequestRecord> {
        std::mem::take(&mut self.state.log.lock().records)
    }

    /// Returns how many records were lost because [`Self::take_records`] was called too rarely.
    pub fn get_dropped_record_count(&self) -> u64 {
        self.state.log.lock().dropped_count
    }

    /// Returns how many multipart uploads are neither complete nor aborted.
    pub fn get_upload_count(&self) -> usize {
        self.state.uploads.lock().get_upload_count()
    }

    /// Lists the objects whose key starts with `prefix`, without a fault or a record.
    pub fn list_objects(&self, prefix: &str) -> Vec<ObjectSummary> {
        self.state
            .objects
            .list_page(prefix, "", None, usize::MAX)
            .objects
    }

    /// Removes an object, as a lifecycle rule would, and returns whether it existed.
    pub fn remove_object(&self, key: &str) -> bool {
        self.state.objects.remove_object(key).is_some()
    }

    /// Inverts a bit in the last byte of an object, as a fault of the store's own disks would.
    pub fn corrupt_object(&self, key: &str) -> io::Result<()> {
        let objects = &self.state.objects;
        let object = objects.get_object(key).ok_or(io::ErrorKind::NotFound)?;
        let mut data = Vec::from(object.read_range(0..object.byte_count)?);
        *data.last_mut().ok_or(io::ErrorKind::UnexpectedEof)? ^= 1;
        let corrupt = objects.create_object(data, object.content_hash, object.metadata.clone())?;
        objects.insert_object(key, corrupt, false);
        Ok(())
    }

    /// Dates an object earlier by `lag`, as if the store's clock had been behind at its upload.
    pub fn backdate_object(&self, key: &str, lag: std::time::Duration) -> io::Result<()> {
        let objects = &self.state.objects;
        let object = objects.get_object(key).ok_or(io::ErrorKind::NotFound)?;
        let data = Vec::from(object.read_range(0..object.byte_count)?);
        let mut copy = objects.create_object(data, object.content_hash, object.metadata.clone())?;
        copy.creation_time = object.creation_time - lag;
        objects.insert_object(key, copy, false);
        Ok(())
    }

    /// Removes the metadata `name` of an object, and returns whether it had any of that name.
    pub fn remove_metadata(&self, key: &str, name: &str) -> io::Result<bool> {
        let objects = &self.state.objects;
        let object = objects.get_object(key).ok_or(io::ErrorKind::NotFound)?;
        let data = Vec::from(object.read_range(0..object.byte_count)?);
        let mut metadata = object.metadata.clone().unwrap_or_default();
        let is_removed = metadata.remove(name).is_some();
        let replacement = objects.create_object(data, object.content_hash, Some(metadata))?;
        objects.insert_object(key, replacement, false);
        Ok(is_removed)
    }

    /// Returns the content of an object, without a fault or a record. It blocks on the disk.
    pub fn read_object(&self, key: &str) -> io::Result<Option<Bytes>> {
        let object = self.state.objects.get_object(key);
        object
            .map(|object| object.read_range(0..object.byte_count))
            .transpose()
    }
}

impl Drop for StoreService {
    fn drop(&mut self) {
        // A plain drop would panic inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept_connections(listener: std::net::TcpListener, service: S3Service) {
    let listener = TcpListener::from_std(listener).expect("the runtime has an I/O driver");
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_connection(stream, service.clone()))),
            Err(error) => {
                tracing::warn!(%error, "the store service cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve_connection(stream: TcpStream, service: S3Service) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let handle_request = async |request: hyper::Request<hyper::body::Incoming>| {
        match service.call(request.map(s3s::Body::from)).await {
            Ok(mut response) if response.status() == REFUSAL_STATUS => {
                *response.status_mut() = hyper::StatusCode::SERVICE_UNAVAILABLE;
                Ok(response)
            }
            Ok(response) if response.status() != LOST_REPLY_STATUS => Ok(response),
            // An error makes hyper close the connection without a reply.
            _ => Err(io::Error::from(io::ErrorKind::ConnectionAborted)),
        }
    };
    http1::Builder::new()
        .serve_connection(
            TokioIo::new(stream),
            hyper::service::service_fn(handle_request),
        )
        .await
        .map_err(io::Error::other)
}
