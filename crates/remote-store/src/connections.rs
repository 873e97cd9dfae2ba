//! Connection pools that are replaced as a whole after a timeout.
//!
//! When a firewall or NAT gateway forgets its connections, every pooled one drops packets silently.
//! A timeout closes only one of them, so the retries would time out once for each. A store that is
//! only slow must not also get every connection again.

use std::sync::{Arc, OnceLock, Weak};

use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::name_lookups::NameLookups;
use crate::task_runtime::is_task_thread;
use crate::temporary_credentials::FallbackProvider;

/// Each request needs its own connection or file, and a log node exits if none is left for a log file.
const DESCRIPTORS_PER_REQUEST: u64 = 8;

/// Returns how many S3 requests, or reads of a directory, a store handle runs at a time. Others wait within their timeout.
pub fn get_max_request_count() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current;
    (descriptor_limit.unwrap_or(u32::MAX.into())).div_ceil(DESCRIPTORS_PER_REQUEST) as usize
}

/// Creates the HTTP clients of one store handle.
#[derive(Clone, Debug)]
pub(crate) struct ConnectionPools {
    pub(crate) lookups: NameLookups,
    /// That of all the handle's clients. Weak, because it holds an HTTP client with these pools.
    pub(crate) credentials: Arc<OnceLock<Weak<FallbackProvider>>>,
    times: Arc<Mutex<PoolTimes>>,
    max_request_count: usize,
    /// A request holds one for as long as it uses its descriptor.
    request_permits: Arc<Semaphore>,
}

#[derive(Debug)]
struct PoolTimes {
    reset_time: Instant,
    /// The later of `reset_time` and the start of the newest request that has succeeded.
    verified_time: Instant,
}

impl ConnectionPools {
    pub(crate) fn new() -> Self {
        Self::from_request_count(get_max_request_count())
    }

    fn from_request_count(max_request_count: usize) -> Self {
        let times = PoolTimes {
            reset_time: Instant::now(),
            verified_time: Instant::now(),
        };
        Self {
            lookups: NameLookups::default(),
            credentials: Arc::default(),
            times: Arc::new(Mutex::new(times)),
            max_request_count,
            request_permits: Arc::new(Semaphore::new(max_request_count)),
        }
    }

    pub(crate) async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        let permit = self.request_permits.clone().acquire_owned().await;
        permit.expect("the semaphore is never closed")
    }

    /// The request used a pooled connection that works, or found no pooled one left.
    pub(crate) fn record_success(&self, request_time: Instant) {
        let mut times = self.times.lock();
        times.verified_time = times.verified_time.max(request_time);
    }

    /// Makes later requests use new connections, unless those in use are newer than `request_time`
    /// or have served a later request.
    pub(crate) fn record_timeout(&self, request_time: Instant) {
        let mut times = self.times.lock();
        if times.verified_time <= request_time {
            times.reset_time = Instant::now();
            times.verified_time = times.reset_time;
        }
    }
}

impl HttpConnector for ConnectionPools {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options
            .clone()
            .with_dns_resolver(Arc::new(self.lookups.clone()))
            .with_pool_max_idle_per_host(self.max_request_count);
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(HttpClient::new(ConnectionPool {
            pools: self.clone(),
            options,
            clients: [Some((self.times.lock().reset_time, client)), None].map(Mutex::new),
        }))
    }
}

#[derive(Debug)]
struct ConnectionPool {
    pools: ConnectionPools,
    options: ClientOptions,
    /// Each with the `reset_time` at which it was created. A connection runs on the thread that has
    /// opened it, so the second serves only [`is_task_thread`].
    clients: [Mutex<Option<(Instant, HttpClient)>>; 2],
}

impl ConnectionPool {
    fn get_client(&self) -> object_store::Result<HttpClient> {
        let mut entry = self.clients[usize::from(is_task_thread())].lock();
        let reset_time = self.pools.times.lock().reset_time;
        if let Some((_, client)) = entry.as_ref().filter(|(time, _)| *time == reset_time) {
            return Ok(client.clone());
        }
        let client = ReqwestConnector::default().connect(&self.options)?;
        *entry = Some((reset_time, client.clone()));
        Ok(client)
    }
}

#[async_trait::async_trait]
impl HttpService for ConnectionPool {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut permit = Some(self.pools.acquire_permit().await);
        let client = self
            .get_client()
            .map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        // `object_store` keeps a failed body while it requests the rest, which needs another permit.
        let release_permit = move |error| {
            permit.take();
            error
        };
        let response = client.execute(request).await?;
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(release_permit))))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::Barrier;

    use super::*;
    use crate::mock_store::build_mock_settings;
    use crate::{RemoteStore, StoreError, StoreSettings, get_store_task_runtime};

    #[tokio::test(start_paused = true)]
    async fn timeout_keeps_connections_that_have_served_a_later_request() {
        for (success_seconds, expects_reset) in [(1, true), (3, false)] {
            let (pools, start_time) = (ConnectionPools::new(), Instant::now());
            tokio::time::advance(Duration::from_secs(7)).await;
            pools.record_success(start_time + Duration::from_secs(success_seconds));
            pools.record_timeout(start_time + Duration::from_secs(2));
            assert_eq!(pools.times.lock().reset_time > start_time, expects_reset);
        }
    }

    #[tokio::test]
    async fn parallel_requests_use_an_eighth_of_the_descriptor_limit() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let pools = ConnectionPools::from_request_count(32 / DESCRIPTORS_PER_REQUEST as usize);
        let backend = build_mock_settings(&listener)
            .build_s3_backend("bucket", 0, &pools)
            .unwrap();
        let path = "key".into();
        let requests = join_all((0..12).map(|_| backend.get_opts(&path, Default::default())));
        let (results, ()) = tokio::join!(requests, async {
            for _ in 0..3 {
                let mut sockets = Vec::new();
                for _ in 0..4 {
                    sockets.push(listener.accept().await.unwrap().0);
                }
                let excess = tokio::time::timeout(Duration::from_millis(200), listener.accept());
                assert!(excess.await.is_err(), "a fifth connection is open");
                for mut socket in sockets {
                    _ = socket.read(&mut [0; 4096]).await.unwrap();
                    let response =
                        b"HTTP/1.1 404 \r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                    socket.write_all(response).await.unwrap();
                }
            }
        });
        for result in results {
            assert!(matches!(result, Err(object_store::Error::NotFound { .. })));
        }
    }

    #[tokio::test]
    async fn request_holds_its_permit_until_its_body_ends_or_fails() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let pools = ConnectionPools::from_request_count(1);
        let options = ClientOptions::new().with_allow_http(true);
        let client = pools.connect(&options).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        for body in ["ok", ""] {
            let request = http::Request::get(&url).body(Vec::new().into()).unwrap();
            let (response, mut socket) = tokio::join!(client.execute(request), async {
                let mut socket = listener.accept().await.unwrap().0;
                _ = socket.read(&mut [0; 4096]).await.unwrap();
                let head = b"HTTP/1.1 200 \r\nconnection: close\r\ncontent-length: 2\r\n\r\n";
                socket.write_all(head).await.unwrap();
                socket
            });
            let mut response = response.unwrap().into_body();
            assert_eq!(pools.request_permits.available_permits(), 0);
            socket.write_all(body.as_bytes()).await.unwrap();
            drop(socket);
            if body.is_empty() {
                assert!(response.frame().await.unwrap().is_err());
            } else {
                assert_eq!(response.bytes().await.unwrap(), body);
            }
            assert_eq!(pools.request_permits.available_permits(), 1);
        }
    }

    #[tokio::test]
    async fn parallel_reads_of_a_directory_open_one_file_for_each_permit() {
        const PERMIT_COUNT: usize = 4;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap().join("key");
        std::fs::write(&path, "data").unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        let permits = &store.get_pools().request_permits;
        permits.forget_permits(permits.available_permits() - PERMIT_COUNT);
        let mut reads = pin!(join_all((0..64).map(|_| store.read_part("key", None))));
        let results = std::future::poll_fn(|context| {
            let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
            let targets = entries.filter_map(|entry| entry.path().read_link().ok());
            let file_count = targets.filter(|target| *target == path).count();
            assert!(file_count <= PERMIT_COUNT, "{file_count} files are open");
            reads.as_mut().poll(context)
        });
        for result in results.await {
            assert_eq!(result.unwrap().data, "data");
        }
    }

    #[tokio::test]
    async fn store_task_uses_no_connection_of_another_thread() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = RemoteStore::open(&build_mock_settings(&listener)).unwrap();
        let read = async move || store.read_object("key").await.unwrap();
        // Each request must open a connection, although the earlier one is idle.
        let mut sockets = Vec::new();
        for runtime in [&tokio::runtime::Handle::current(), get_store_task_runtime()] {
            let read = read.clone();
            let task = runtime.spawn(async move { read().await });
            let accept = tokio::time::timeout(Duration::from_secs(60), listener.accept());
            let mut socket = accept.await.expect("no connection was opened").unwrap().0;
            _ = socket.read(&mut [0; 4096]).await.unwrap();
            let response = b"HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n";
            socket.write_all(response).await.unwrap();
            assert_eq!(task.await.unwrap(), None);
            sockets.push(socket);
        }
        assert!(
            sockets[0].try_read(&mut [0]).is_err(),
            "it got a second request"
        );
    }

    #[tokio::test]
    async fn one_timeout_replaces_every_half_open_connection() {
        const POOL_SIZE: usize = 8;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let settings = StoreSettings {
            store_timeout: Some(Duration::from_secs(2)),
            ..build_mock_settings(&listener)
        };
        // Each connection answers one request. The first ones answer together, and fill the pool.
        tokio::spawn(async move {
            let barrier = Arc::new(Barrier::new(POOL_SIZE));
            for index in 0.. {
                let (mut socket, barrier) = (listener.accept().await.unwrap().0, barrier.clone());
                tokio::spawn(async move {
                    _ = socket.read(&mut [0; 4096]).await?;
                    if index < POOL_SIZE {
                        barrier.wait().await;
                    }
                    socket
                        .write_all(b"HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n")
                        .await?;
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
                });
            }
        });
        let store = RemoteStore::open(&settings).unwrap();
        for result in join_all((0..POOL_SIZE).map(|_| store.read_object("key"))).await {
            result.unwrap();
        }
        let result = store.read_object("key").await;
        assert!(
            matches!(result, Err(StoreError::Timeout { .. })),
            "{result:?}"
        );
        assert_eq!(store.read_object("key").await.unwrap(), None);
    }
}
