//! Where the object store is, and how to reach it.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};

use crate::StoreError;
use crate::connections::ConnectionPools;
use crate::name_lookups::MAX_LOOKUP_WAIT;
use crate::temporary_credentials::add_fallback_provider;
use crate::upload_checksums::{build_client, is_directory_bucket};

/// A hung PUT of a 16 MiB segment then fails after 10 s, which leaves time for two more attempts
/// within the 30 s upload promise.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

/// The location of the object store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
pub struct StoreSettings {
    /// The object store: a directory, or s3://BUCKET/PREFIX with credentials from AWS_* variables
    #[cfg_attr(feature = "clap", arg(long, value_name = "LOCATION"))]
    pub store: Option<String>,

    /// The URL of an S3-compatible service other than AWS
    #[cfg_attr(feature = "clap", arg(long, value_name = "URL"))]
    pub store_endpoint: Option<String>,

    /// The timeout of a store request, plus as much again per 16 MiB of its body [default: 5s]
    #[cfg_attr(feature = "clap", arg(long, value_name = "DURATION"))]
    #[cfg_attr(feature = "clap", arg(value_parser = humantime::parse_duration))]
    pub store_timeout: Option<Duration>,

    /// Replaces the environment's credentials. No flag or file sets it.
    #[cfg_attr(feature = "clap", arg(skip))]
    pub credentials: Option<StoreCredentials>,
}

/// Static S3 credentials. `Debug` omits their values.
#[derive(Clone, PartialEq, Eq)]
pub struct StoreCredentials {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl fmt::Debug for StoreCredentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("StoreCredentials")
            .finish_non_exhaustive()
    }
}

impl StoreSettings {
    /// Selects a directory, which [`crate::RemoteStore::open`] creates if necessary.
    pub fn from_directory(directory: impl AsRef<Path>) -> Self {
        Self {
            store: Some(directory.as_ref().display().to_string()),
            ..Self::default()
        }
    }

    /// Returns the location and endpoint in a normalized spelling. It resolves a directory's path.
    pub fn format_name(&self) -> String {
        let location = self.store.as_deref().unwrap_or_default();
        let directory = std::fs::canonicalize(location).map(|path| path.display().to_string());
        let location = directory.as_deref().unwrap_or(location);
        let parts = [Some(location), self.store_endpoint.as_deref()].into_iter();
        Vec::from_iter(parts.flatten().map(|part| part.trim_end_matches('/'))).join(" at ")
    }

    pub(crate) fn get_timeout(&self) -> Result<Duration, StoreError> {
        let timeout = self.store_timeout.unwrap_or(DEFAULT_TIMEOUT);
        if timeout.is_zero() || timeout > 2 * DEFAULT_TIMEOUT {
            return Err(StoreError::InvalidSettings(format!(
                "store_timeout is {timeout:?}, but a retry within the 30 s upload promise needs a value above 0 and at most 10s"
            )));
        }
        Ok(timeout)
    }

    /// Builds the client for `location`, which is `BUCKET` or `BUCKET/PREFIX`. It repeats a failed
    /// request up to `max_retries` times.
    pub(crate) fn build_s3_backend(
        &self,
        location: &str,
        max_retries: usize,
        pools: &ConnectionPools,
    ) -> Result<Box<dyn ObjectStore>, StoreError> {
        let to_error = |reason: &dyn fmt::Display| {
            StoreError::InvalidSettings(format!("store s3://{location}: {reason}"))
        };
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_bucket_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if bucket.is_empty() || !bucket.bytes().all(is_bucket_byte) {
            return Err(to_error(&"invalid bucket name"));
        }
        let prefix = object_store::path::Path::parse(prefix).map_err(|error| to_error(&error))?;
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            // `object_store` panics if a `DeleteObjects` reply names a key that it did not send.
            .with_disable_bulk_delete(true)
            // `RemoteStore` applies timeouts by body size. This one only bounds a listing's page.
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "300s")
            // A slow period opens hundreds of connections, which hold ports and descriptors at both ends.
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::PoolIdleTimeout),
                "15s",
            )
            .with_retry(RetryConfig {
                backoff: BackoffConfig {
                    init_backoff: Duration::from_millis(25),
                    ..BackoffConfig::default()
                },
                max_retries,
                // The connect timeout includes the lookup, so a slow one needs a retry.
                retry_timeout: self.get_timeout()? + MAX_LOOKUP_WAIT,
            });
        if let Some(endpoint) = &self.store_endpoint {
            let is_plaintext = endpoint.starts_with("http://");
            if !is_plaintext && !endpoint.starts_with("https://") {
                return Err(to_error(
                    &"store_endpoint must start with http:// or https://",
                ));
            }
            builder = builder
                // AWS_ENDPOINT_URL_S3 would take precedence over `with_endpoint`.
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_allow_http(is_plaintext);
        }
        if let Some(credentials) = &self.credentials {
            builder = builder
                .with_access_key_id(&credentials.access_key_id)
                .with_secret_access_key(&credentials.secret_access_key);
        }
        for key in [
            AmazonS3ConfigKey::AccessKeyId,
            AmazonS3ConfigKey::SecretAccessKey,
            AmazonS3ConfigKey::Token,
            AmazonS3ConfigKey::Region,
        ] {
            if builder
                .get_config_value(&key)
                .is_some_and(|value| value != value.trim())
            {
                let name = key.as_ref().to_uppercase();
                return Err(to_error(&format!("{name} starts or ends with whitespace")));
            }
        }
        if needs_zonal_endpoint(&builder) {
            builder = builder.with_s3_express(true);
        }
        if builder
            .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
            .is_none()
        {
            builder = add_fallback_provider(builder, pools).map_err(|error| to_error(&error))?;
        }
        let client = build_client(builder, pools).map_err(|error| to_error(&error))?;
        Ok(Box::new(PrefixStore::new(client, prefix)))
    }

    /// With `is_lazy`, only requests access `directory`.
    pub(crate) fn build_directory_backend(
        &self,
        directory: &str,
        is_lazy: bool,
    ) -> Result<Box<dyn ObjectStore>, StoreError> {
        let to_error = |reason: &dyn fmt::Display| {
            StoreError::InvalidSettings(format!("store {directory:?}: {reason}"))
        };
        if directory.is_empty() || directory.contains("://") {
            return Err(to_error(&"expected a directory or s3://BUCKET/PREFIX"));
        }
        let lowercase = directory.trim_start().to_lowercase();
        let has_scheme = (directory.split_once('/')).is_some_and(|(first, _)| first.ends_with(':'));
        if has_scheme || lowercase.starts_with("s3:") || lowercase.starts_with("s3//") {
            return Err(to_error(&format!(
                "expected s3://BUCKET/PREFIX, or ./{directory} for a directory of that name"
            )));
        }
        if self.store_endpoint.is_some() {
            return Err(to_error(&"store_endpoint applies only to an s3:// store"));
        }
        // A prefix has no `..` component, which only the file system can resolve.
        if is_lazy
            && let Ok(path) = std::path::absolute(directory)
            && let Some(Ok(prefix)) = path.to_str().map(object_store::path::Path::parse)
        {
            let backend = LocalFileSystem::new().with_fsync(true);
            return Ok(Box::new(PrefixStore::new(backend, prefix)));
        }
        std::fs::create_dir_all(directory).map_err(|error| to_error(&error))?;
        let backend =
            LocalFileSystem::new_with_prefix(directory).map_err(|error| to_error(&error))?;
        Ok(Box::new(backend.with_fsync(true)))
    }
}

/// AWS serves a directory bucket only at its zone's endpoint. With another endpoint, the request for a
/// session would still go to AWS.
fn needs_zonal_endpoint(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::{Bucket, Endpoint, S3Endpoint};
    let get_value = |key| builder.get_config_value(&key);
    get_value(Bucket).is_some_and(|bucket| is_directory_bucket(&bucket))
        && get_value(Endpoint).or(get_value(S3Endpoint)).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RemoteStore;

    #[test]
    fn only_a_directory_bucket_of_aws_needs_its_zonal_endpoint() {
        let create_builder = |bucket| AmazonS3Builder::new().with_bucket_name(bucket);
        let builder = create_builder("logs--use1-az4--x-s3");
        assert!(needs_zonal_endpoint(&builder));
        assert!(!needs_zonal_endpoint(&create_builder("logs")));
        for key in [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint] {
            assert!(!needs_zonal_endpoint(
                &builder.clone().with_config(key, "http://127.0.0.1:1")
            ));
        }
    }

    #[test]
    fn invalid_settings_are_refused_by_name() {
        for (store, endpoint, timeout_seconds, expected) in [
            (None, None, 5, "store is not set"),
            (
                Some("gs://bucket"),
                None,
                5,
                "expected a directory or s3://",
            ),
            (Some("s3:/bucket"), None, 5, "or ./s3:/bucket for"),
            (Some("S3:bucket"), None, 5, "expected s3://BUCKET"),
            (Some("s3//bucket"), None, 5, "expected s3://BUCKET"),
            (Some("gs:/bucket"), None, 5, "expected s3://BUCKET"),
            (Some("s3:///prefix"), None, 5, "invalid bucket name"),
            (
                Some("s3://bucket"),
                Some("127.0.0.1:1"),
                5,
                "store_endpoint must start",
            ),
            (
                Some("directory"),
                Some("http://127.0.0.1:1"),
                5,
                "store_endpoint applies only",
            ),
            (Some("directory"), None, 11, "store_timeout"),
        ] {
            let error = RemoteStore::open(&StoreSettings {
                store: store.map(str::to_owned),
                store_endpoint: endpoint.map(str::to_owned),
                store_timeout: Some(Duration::from_secs(timeout_seconds)),
                credentials: None,
            })
            .unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
