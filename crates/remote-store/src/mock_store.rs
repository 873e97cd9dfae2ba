//! An HTTP server on loopback that gives a store's wrong answers.

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::{RemoteStore, StoreCredentials, StoreSettings};

pub(crate) fn build_mock_settings(listener: &TcpListener) -> StoreSettings {
    StoreSettings {
        store: Some("s3://bucket".to_owned()),
        store_endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        store_timeout: None,
        credentials: Some(StoreCredentials {
            access_key_id: "test".to_owned(),
            secret_access_key: "test".to_owned(),
        }),
    }
}

/// Answers each request line with the status and body of `build_reply`. Returns a store that uses
/// the server, and the request lines.
pub(crate) async fn start_mock_store(
    build_reply: impl Fn(&str) -> (u16, &'static str) + Send + 'static,
) -> (RemoteStore, mpsc::UnboundedReceiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = build_mock_settings(&listener);
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (mut socket, mut line) = (BufReader::new(socket), String::new());
            socket.read_line(&mut line).await.unwrap();
            let (status, body) = build_reply(&line);
            sender.send(line).unwrap();
            let reply = format!(
                "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-range: bytes 0-0/1\r\n\
                 content-length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(reply.as_bytes()).await.unwrap();
            tokio::io::copy(&mut socket, &mut tokio::io::sink())
                .await
                .ok();
        }
    });
    (RemoteStore::open(&settings).unwrap(), receiver)
}
