//! Connection pools that are replaced as a whole after a timeout.
//!
//! When a firewall or NAT gateway forgets its connections, every pooled one drops packets silently.
//! A timeout closes only one of them, so the retries would time out once for each.

use std::sync::Arc;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Creates the HTTP clients of one store handle.
#[derive(Clone, Debug)]
pub(crate) struct ConnectionPools {
    reset_time: Arc<Mutex<Instant>>,
}

impl ConnectionPools {
    pub(crate) fn new() -> Self {
        Self {
            reset_time: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Makes later requests use new connections, unless that has happened since `request_time`.
    pub(crate) fn discard_connections(&self, request_time: Instant) {
        let mut reset_time = self.reset_time.lock();
        if *reset_time <= request_time {
            *reset_time = Instant::now();
        }
    }
}

impl HttpConnector for ConnectionPools {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ConnectionPool {
            pools: self.clone(),
            options: options.clone(),
            client: Mutex::new((*self.reset_time.lock(), client)),
        }))
    }
}

#[derive(Debug)]
struct ConnectionPool {
    pools: ConnectionPools,
    options: ClientOptions,
    /// With the `reset_time` at which it was created.
    client: Mutex<(Instant, HttpClient)>,
}

impl ConnectionPool {
    fn get_client(&self) -> object_store::Result<HttpClient> {
        let mut client = self.client.lock();
        let reset_time = *self.pools.reset_time.lock();
        if client.0 != reset_time {
            *client = (
                reset_time,
                ReqwestConnector::default().connect(&self.options)?,
            );
        }
        Ok(client.1.clone())
    }
}

#[async_trait::async_trait]
impl HttpService for ConnectionPool {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = self
            .get_client()
            .map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        client.execute(request).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::Barrier;

    use super::*;
    use crate::mock_store::build_mock_settings;
    use crate::{RemoteStore, StoreError, StoreSettings};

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
