//! Credentials that are malformed, or that the store repeats in an error.

use crate::RemoteStore;
use crate::mock_store::{build_mock_settings, start_mock_store};

#[tokio::test]
async fn error_omits_the_session_token_that_the_store_repeats() {
    const BODY: &str = "<Error><Code>ExpiredToken</Code><Message>expired</Message><Token-0>secret</Token-0></Error>";
    for status in [400, 403] {
        let (store, _requests) = start_mock_store(move |_| (status, BODY)).await;
        let text = store.read_object("key").await.unwrap_err().to_string();
        assert!(
            text.contains("ExpiredToken") && !text.contains("secret"),
            "{text}"
        );
    }
}

#[tokio::test]
async fn access_key_with_a_final_newline_is_refused_by_name() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut settings = build_mock_settings(&listener);
    settings
        .credentials
        .as_mut()
        .unwrap()
        .access_key_id
        .push('\n');
    let text = RemoteStore::open(&settings).unwrap_err().to_string();
    assert!(text.contains("AWS_ACCESS_KEY_ID"), "{text}");
}
