//! The checksum that lets a store refuse a damaged upload.
//!
//! `Content-MD5` is the only one that S3-compatible stores verify widely: many ignore the
//! `x-amz-checksum-*` headers and the signed payload hash, and some refuse two checksums.
//! `object_store` cannot send it, so this HTTP layer adds it. See `journal/upload-checksums.md`.

use std::sync::{Arc, OnceLock, Weak};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderValue, Method};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::aws::{
    AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredential, Checksum,
};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider};

use crate::background::run_background;
use crate::connections::ConnectionPools;

/// MD5 takes 0.1 ms for this size. A larger body would delay the other tasks of the caller's thread.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// AWS reserves these suffixes for directory buckets and their access points, which take no `Content-MD5`.
const DIRECTORY_BUCKET_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];

pub(crate) fn is_directory_bucket(bucket: &str) -> bool {
    DIRECTORY_BUCKET_SUFFIXES
        .iter()
        .any(|suffix| bucket.ends_with(suffix))
}

/// An extension of a PUT, which is then sent with this body instead of the one that its checksum covers.
#[derive(Clone, Debug)]
pub(crate) struct ReplacementBody(pub(crate) Bytes);

/// Builds a client whose every PUT carries a checksum of its body.
pub(crate) fn build_client(
    mut builder: AmazonS3Builder,
    pools: &ConnectionPools,
) -> object_store::Result<AmazonS3> {
    let bucket = builder.get_config_value(&AmazonS3ConfigKey::Bucket);
    let is_directory_bucket = bucket.is_some_and(|bucket| is_directory_bucket(&bucket));
    if is_directory_bucket {
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
    }
    let region = builder.get_config_value(&AmazonS3ConfigKey::Region);
    let signer = Arc::new(Md5Signer {
        region: region.unwrap_or_else(|| "us-east-1".to_owned()),
        credentials: OnceLock::new(),
    });
    let connector = ChecksumLayer {
        inner: pools.clone(),
        signer: (!is_directory_bucket).then(|| signer.clone()),
    };
    let client = builder
        .with_unsigned_payload(true)
        .with_http_connector(connector)
        .build()?;
    _ = signer.credentials.set(Arc::downgrade(client.credentials()));
    Ok(client)
}

#[derive(Debug)]
struct Md5Signer {
    region: String,
    /// Weak, because a provider that fetches credentials holds an HTTP client with this signer.
    credentials: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
}

impl Md5Signer {
    async fn add_content_md5(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let body = request.body().clone().collect().await?.to_bytes();
        let digest = if body.len() <= MAX_INLINE_BYTES {
            Md5::digest(body)
        } else {
            run_background(move || Md5::digest(body)).await
        };
        let value = HeaderValue::try_from(BASE64_STANDARD.encode(digest));
        let headers = request.headers_mut();
        headers.insert("content-md5", value.expect("Base64 is valid in a header"));
        // S3 refuses a `Content-MD5` that the signature does not cover.
        if headers.remove(AUTHORIZATION).is_some() {
            let result = self.sign_request(request).await;
            result.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        Ok(())
    }

    async fn sign_request(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let provider = self.credentials.get().and_then(Weak::upgrade);
        let provider = provider.expect("a client outlives its requests");
        let credential = provider.get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region)
            .with_sign_payload(false)
            .try_authorize(request, None)
    }
}

#[derive(Debug)]
struct ChecksumLayer<T> {
    inner: T,
    /// `None` if `object_store` adds the checksum.
    signer: Option<Arc<Md5Signer>>,
}

impl HttpConnector for ChecksumLayer<ConnectionPools> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ChecksumLayer {
            inner: self.inner.connect(options)?,
            signer: self.signer.clone(),
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for ChecksumLayer<HttpClient> {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Requests for credentials pass here too. Their only PUT has no body.
        // `HttpRequestBody::is_empty` of `object_store` 0.14.3 is inverted for a payload.
        if let Some(signer) = &self.signer
            && request.method() == Method::PUT
            && request.body().content_length() > 0
        {
            signer.add_content_md5(&mut request).await?;
        }
        if let Some(ReplacementBody(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.into();
        }
        self.inner.execute(request).await
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tokio::io::{AsyncBufReadExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;
    use crate::mock_store::build_mock_settings;

    /// Returns the head of a PUT of "abc" to `bucket`.
    async fn capture_put_head(bucket: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let backend = build_mock_settings(&listener)
            .build_s3_backend(bucket, 0, &ConnectionPools::new())
            .unwrap();
        tokio::spawn(async move { backend.put(&"key".into(), "abc".into()).await });
        let mut socket = BufReader::new(listener.accept().await.unwrap().0);
        let mut head = String::new();
        while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
        head
    }

    #[tokio::test]
    async fn put_carries_one_signed_checksum() {
        let head = capture_put_head("bucket").await;
        assert!(head.contains("content-md5: kAFQmDzST7DWlj99KOF/cg==\r\n"));
        assert!(head.contains("SignedHeaders=content-md5;"), "{head}");
        assert!(!head.contains("x-amz-checksum"), "{head}");

        let head = capture_put_head("bucket--use1-az4--x-s3").await;
        assert!(head.contains(";x-amz-checksum-crc64nvme;"), "{head}");
        assert!(!head.contains("content-md5"), "{head}");
    }
}
