//! Classifies the errors of `object_store`.

use std::error::Error as _;

use crate::StoreError;

impl StoreError {
    /// Returns whether the range of a read starts at or beyond the end of the object.
    pub(crate) fn is_invalid_range(&self) -> bool {
        // The error type of a directory store is private to `object_store`.
        matches!(self, Self::Request { cause, .. }
            if find_response_body(cause).contains("<Code>InvalidRange</Code>")
                || cause.to_string().contains("Requested range was invalid"))
    }

    /// Returns whether the store has refused a PUT whose body differs from its checksum.
    pub(crate) fn is_checksum_refusal(&self) -> bool {
        // S3 answers `BadDigest`, and some other stores `InvalidDigest`.
        matches!(self, Self::Request { cause, .. } if find_response_body(cause).contains("Digest</Code>"))
    }

    /// Returns whether the object is in an archive storage class, which refuses a GET but no HEAD.
    pub(crate) fn is_archived_object(&self) -> bool {
        matches!(self, Self::PermissionDenied { cause, .. }
            if find_response_body(cause).contains("<Code>InvalidObjectState</Code>"))
    }

    pub(crate) fn from_request(key: &str, cause: object_store::Error) -> Self {
        let key = key.to_owned();
        let body = find_response_body(&cause).trim();
        // A directory, and some S3 implementations, give no error code.
        let is_key_missing = body.is_empty() || body.contains("<Code>NoSuchKey</Code>");
        let is_bucket_missing = body.contains("<Code>NoSuchBucket</Code>");
        match cause {
            cause if is_bucket_missing => Self::MissingBucket {
                cause: Box::new(cause),
            },
            cause if is_wrong_region(&cause) => Self::WrongRegion {
                cause: Box::new(cause),
            },
            object_store::Error::NotFound { .. } if is_key_missing => Self::NotFound { key },
            object_store::Error::AlreadyExists { .. } => Self::Conflict { key },
            object_store::Error::PermissionDenied { .. }
            | object_store::Error::Unauthenticated { .. } => Self::PermissionDenied {
                key,
                cause: Box::new(cause),
            },
            cause => Self::Request {
                key,
                cause: Box::new(cause),
            },
        }
    }
}

/// Omits what follows the message of an S3 error, which can repeat the request's session token.
pub(crate) fn format_cause(cause: &object_store::Error) -> String {
    let mut text = cause.to_string();
    let end = ["</Message>", "</Code>"]
        .into_iter()
        .find_map(|tag| Some(text.find(tag)? + tag.len()));
    text.truncate(end.unwrap_or(text.len()));
    text
}

/// S3 answers with a redirect that has no `Location` header, or refuses the signature's region.
fn is_wrong_region(error: &object_store::Error) -> bool {
    // `object_store` exposes neither the status nor the body of such a redirect.
    find_response_body(error).contains("<Code>AuthorizationHeaderMalformed</Code>")
        || matches!(error, object_store::Error::Generic { source, .. }
            if source.to_string().contains("redirect without LOCATION"))
}

fn find_response_body(error: &object_store::Error) -> &str {
    std::iter::successors(error.source(), |&error| error.source())
        .find_map(|error| error.downcast_ref::<object_store::RetryError>()?.body())
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use crate::mock_store::start_mock_store;

    #[tokio::test]
    async fn wrong_region_is_permanent_and_names_the_setting() {
        for (response, is_wrong_region) in [
            (
                (
                    400,
                    "<Error><Code>AuthorizationHeaderMalformed</Code></Error>",
                ),
                true,
            ),
            ((301, "<Error><Code>PermanentRedirect</Code></Error>"), true),
            ((400, "<Error><Code>ExpiredToken</Code></Error>"), false),
        ] {
            let (store, _requests) = start_mock_store(move |_| response).await;
            let error = store.read_object("key").await.unwrap_err();
            assert_eq!(error.is_transient(), !is_wrong_region, "{error}");
            assert_eq!(error.to_string().contains("AWS_REGION"), is_wrong_region);
        }
    }
}
