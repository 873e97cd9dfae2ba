//! Requests to a node's HTTP endpoints.

use std::net::SocketAddr;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

/// Returns the body of a successful GET of `path`.
pub async fn fetch_text(address: SocketAddr, path: &str) -> anyhow::Result<String> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let response = client
        .get(format!("http://{address}{path}").parse()?)
        .await?;
    let status = response.status();
    let body = response.collect().await?.to_bytes();
    anyhow::ensure!(
        status.is_success(),
        "GET http://{address}{path} returned {status}: {}",
        String::from_utf8_lossy(&body).trim_end()
    );
    Ok(String::from_utf8(body.into())?)
}
