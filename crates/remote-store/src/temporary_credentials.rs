//! Keeps using temporary credentials while their provider fails.
//!
//! `object_store` refreshes them in their last five minutes, and fails each request whose refresh fails.
//! It hides their expiry, so the store decides whether they are still valid.

use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::connections::ConnectionPools;

/// How long a refresh delays requests. After an idle period, the last credentials have expired.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct State {
    last_credential: Option<Arc<AwsCredential>>,
    /// The start of the running refresh, and a channel that closes at its end.
    refresh: Option<(Instant, watch::Receiver<()>)>,
}

#[derive(Debug)]
pub(crate) struct FallbackProvider {
    provider: AwsCredentialProvider,
    state: Arc<Mutex<State>>,
}

/// Gives `builder` the provider that the clients of `pools` share.
pub(crate) fn add_fallback_provider(
    builder: AmazonS3Builder,
    pools: &ConnectionPools,
) -> object_store::Result<AmazonS3Builder> {
    if let Some(provider) = pools.credentials.get().and_then(Weak::upgrade) {
        return Ok(builder.with_credentials(provider));
    }
    // Only a built client reveals the provider that the environment selects.
    let client = builder.clone().with_http_connector(pools.clone()).build()?;
    let provider = Arc::new(FallbackProvider::new(client.credentials().clone()));
    _ = pools.credentials.set(Arc::downgrade(&provider));
    Ok(builder.with_credentials(provider))
}

impl FallbackProvider {
    fn new(provider: AwsCredentialProvider) -> Self {
        Self {
            provider,
            state: Arc::default(),
        }
    }

    /// Returns the running refresh, or starts one. It outlives its callers, so that a slow one completes.
    fn share_refresh(&self) -> (Instant, watch::Receiver<()>) {
        let start_refresh = || {
            let (sender, receiver) = watch::channel(());
            let (provider, state) = (self.provider.clone(), self.state.clone());
            tokio::spawn(async move {
                match provider.get_credential().await {
                    Ok(credential) => state.lock().last_credential = Some(credential),
                    Err(error) => {
                        let error = crate::request_errors::format_cause(&error);
                        tracing::warn!(error, "cannot refresh the store's credentials")
                    }
                }
                drop(sender);
            });
            (Instant::now(), receiver)
        };
        let refresh = &mut self.state.lock().refresh;
        refresh.take_if(|(_, receiver)| receiver.has_changed().is_err());
        refresh.get_or_insert_with(start_refresh).clone()
    }
}

#[async_trait::async_trait]
impl CredentialProvider for FallbackProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if self.state.lock().last_credential.is_none() {
            let credential = self.provider.get_credential().await?;
            self.state.lock().last_credential = Some(credential.clone());
            return Ok(credential);
        }
        // The task ends at once while the provider's cache is fresh.
        let (start_time, mut receiver) = self.share_refresh();
        _ = timeout_at(start_time + FALLBACK_DELAY, receiver.changed()).await;
        Ok((self.state.lock().last_credential.clone()).expect("it is never cleared"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers with this key id, or else an error, after this many seconds.
    #[derive(Debug)]
    struct MockProvider(Mutex<(Option<&'static str>, u64)>);

    #[async_trait::async_trait]
    impl CredentialProvider for MockProvider {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let (key_id, seconds) = *self.0.lock();
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            let key_id = key_id.ok_or_else(|| object_store::Error::Generic {
                store: "mock",
                source: "the provider is down".into(),
            })?;
            Ok(Arc::new(AwsCredential {
                key_id: key_id.to_owned(),
                secret_key: String::new(),
                token: None,
            }))
        }
    }

    #[tokio::test]
    async fn clients_of_one_handle_share_their_provider() {
        let (pools, mut clients) = (ConnectionPools::new(), Vec::new());
        for key_id in ["first", "second"] {
            let builder = (AmazonS3Builder::new().with_bucket_name("bucket"))
                .with_endpoint("http://127.0.0.1:1")
                .with_access_key_id(key_id)
                .with_secret_access_key("test");
            clients.push(
                add_fallback_provider(builder, &pools)
                    .unwrap()
                    .build()
                    .unwrap(),
            );
        }
        let credential = clients[1].credentials().get_credential().await.unwrap();
        assert_eq!(credential.key_id, "first");
    }

    #[tokio::test(start_paused = true)]
    async fn failed_or_slow_refresh_returns_the_last_credential() {
        let mock = Arc::new(MockProvider(Mutex::new((None, 0))));
        let provider = FallbackProvider::new(mock.clone());
        for (answer, expected_key_id) in [
            ((None, 0), None),
            ((Some("first"), 4), Some("first")),
            ((None, 0), Some("first")),
            ((Some("second"), 1), Some("second")),
            ((Some("third"), 30), Some("second")),
            ((None, 0), Some("third")),
        ] {
            *mock.0.lock() = answer;
            let credential = provider.get_credential().await.ok();
            assert_eq!(credential.as_ref().map(|it| &*it.key_id), expected_key_id);
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
    }
}
