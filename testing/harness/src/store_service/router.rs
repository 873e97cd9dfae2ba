//! Presents several store services as one bucket, for a load that one machine cannot store.
//!
//! Each client's machine runs a router, so an object crosses the network once.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use s3s::Body;
use tokio::net::TcpListener;
use xxhash_rust::xxh3::xxh3_64;

use super::BUCKET;

/// Above the size of a page of 1,000 entries.
const MAX_LISTING_BYTES: usize = 16 << 20;

struct Router {
    client: Client<HttpConnector, Body>,
    stores: Vec<String>,
}

/// Forwards each request to the services at `stores`, which all routers must list in the same order.
pub async fn route_requests(listener: TcpListener, stores: Vec<String>) -> Result<()> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let router = Arc::new(Router { client, stores });
    loop {
        let (stream, router) = (listener.accept().await?.0, router.clone());
        tokio::spawn(async move {
            stream.set_nodelay(true).ok();
            // An error closes the connection, as an unreachable store would.
            let service = hyper::service::service_fn(|request| router.route_request(request));
            let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
            connection.await.ok();
        });
    }
}

impl Router {
    async fn route_request(&self, request: Request<Incoming>) -> Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let key = head.uri.path().strip_prefix(&format!("/{BUCKET}/"));
        let key = key.filter(|key| !key.is_empty());
        let prefix = (head.uri.query().unwrap_or("").split('&'))
            .find_map(|parameter| parameter.strip_prefix("prefix="))
            .map(|prefix| prefix.replace("%2F", "/"));
        let directory = match key {
            Some(key) => Some(find_directory(key).unwrap_or(key)),
            None => prefix.as_deref().and_then(find_directory),
        };
        let send_request = async |store: &str, body| {
            let mut request = Request::from_parts(head.clone(), body);
            *request.uri_mut() = format!("http://{store}{}", head.uri).parse()?;
            anyhow::Ok(self.client.request(request).await?.map(Body::from))
        };
        if let Some(directory) = directory {
            let index = xxh3_64(directory.as_bytes()) as usize % self.stores.len();
            return send_request(&self.stores[index], body.into()).await;
        }
        let requests = (self.stores.iter()).map(|store| send_request(store, Body::empty()));
        let mut pages = Vec::new();
        for mut response in try_join_all(requests).await? {
            if response.status() != StatusCode::OK {
                return Ok(response);
            }
            let page = response.body_mut().store_all_limited(MAX_LISTING_BYTES);
            let page = page.await.ok().context("cannot read a listing")?;
            pages.push(String::from_utf8(page.into())?);
        }
        Ok(Response::new(merge_listings(&pages).into()))
    }
}

/// Returns the first two components of `key`, if it has more. All keys below them are in one store.
fn find_directory(key: &str) -> Option<&str> {
    Some(&key[..key.match_indices('/').nth(1)?.0])
}

/// Iterates over the contents of the XML elements called `name`.
fn iter_elements<'a>(text: &'a str, name: &str) -> impl Iterator<Item = &'a str> {
    let (start_tag, end_tag) = (format!("<{name}>"), format!("</{name}>"));
    let contents: Vec<_> = text.split(&start_tag).skip(1).collect();
    (contents.into_iter()).filter_map(move |content| Some(content.split_once(&end_tag)?.0))
}

/// A store's continuation token is its last key, so the pages are complete up to the least token.
fn merge_listings(pages: &[String]) -> String {
    let collect_elements = |name| {
        let mut elements: Vec<_> = (pages.iter())
            .flat_map(|page| iter_elements(page, name))
            .collect();
        elements.sort_by_key(|element| iter_elements(element, "Key").next().unwrap_or(element));
        elements.dedup();
        elements
    };
    let token = collect_elements("NextContinuationToken").first().copied();
    let mut listing = format!(
        "<ListBucketResult><IsTruncated>{}</IsTruncated>",
        token.is_some()
    );
    listing.extend(
        token.map(|token| format!("<NextContinuationToken>{token}</NextContinuationToken>")),
    );
    for (name, key_name) in [("Contents", "Key"), ("CommonPrefixes", "Prefix")] {
        let entries = collect_elements(name).into_iter();
        let entries = entries
            .filter(|entry| token.is_none() || iter_elements(entry, key_name).next() <= token);
        listing.extend(entries.map(|entry| format!("<{name}>{entry}</{name}>")));
    }
    listing + "</ListBucketResult>"
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, TryStreamExt, stream};
    use object_store::aws::AmazonS3Builder;
    use object_store::{ObjectStore, ObjectStoreExt};

    use super::super::{StoreService, StoreServiceSettings};
    use super::*;

    #[tokio::test]
    async fn listings_have_the_keys_of_all_stores_in_order() {
        let directory = tempfile::tempdir().unwrap();
        let settings = StoreServiceSettings::new(directory.path());
        let services = [(); 2].map(|()| StoreService::start(settings.clone()).unwrap());
        let stores = (services.iter()).map(|service| service.get_address().to_string());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id("test")
            .with_secret_access_key(settings.secret_access_key)
            .build()
            .unwrap();
        tokio::spawn(route_requests(listener, stores.collect()));

        let keys: Vec<_> = (0..4400)
            .map(|index| format!("a/{:04}/{}", index / 2, index % 2))
            .collect();
        stream::iter(&keys)
            .for_each_concurrent(16, async |key| {
                let path = key.as_str().into();
                store.put(&path, key.clone().into()).await.unwrap();
            })
            .await;
        // Each store needs a second page, for its keys and for its directories.
        assert!((services.iter()).all(|service| service.list_objects("").len() > 2000));
        for (prefix, expected) in [("a", &keys[..]), ("a/0007", &keys[14..16])] {
            let listing = store.list(Some(&prefix.into()));
            let listing = listing.map_ok(|object| object.location.to_string());
            assert_eq!(listing.try_collect::<Vec<_>>().await.unwrap(), expected);
        }
        let listing = store.list_with_delimiter(Some(&"a".into())).await.unwrap();
        assert_eq!(listing.common_prefixes.len(), 2200);
        let object = store.get(&"a/0007/1".into()).await.unwrap();
        assert_eq!(object.bytes().await.unwrap(), "a/0007/1");
    }
}
