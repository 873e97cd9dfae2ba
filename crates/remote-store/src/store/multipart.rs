//! Uploads of objects that may exceed the memory, or the 5 GiB of one PUT.

use std::io;
use std::path::PathBuf;
use std::pin::pin;

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStoreExt, PutMode};
use tokio::sync::mpsc;

use super::budget::RequestKind;
use crate::permissions::put_file;
use crate::{RemoteStore, StoreError};

/// S3's limits on a multipart upload. Only the last part may be smaller.
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PART_COUNT: u64 = 10_000;

impl RemoteStore {
    /// Stores the concatenation of `chunks`, which has at most `max_bytes`, and holds one part in memory.
    /// The object appears whole or not at all. `key` must be unique, because a multipart upload overwrites.
    pub(crate) async fn upload_stream(
        &self,
        key: &str,
        max_bytes: u64,
        chunks: impl Stream<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let part_bytes = MIN_PART_BYTES.max(max_bytes.div_ceil(MAX_PART_COUNT));
        if max_bytes <= part_bytes {
            let data = chunks.try_collect::<Vec<_>>().await?.concat();
            return self.create_object(key, data.into()).await.map(drop);
        }
        self.validate_store().await?;
        if let Some(directory) = self.shared.directory.clone() {
            return self.write_file(directory, key, max_bytes, chunks).await;
        }
        // This client repeats a failed part, which costs less than repeating the upload.
        let path = Path::from(key);
        let request = self.shared.backend.put_multipart(&path);
        let mut upload = self.send_upload_request(key, 0, request).await?;
        let parts = split_parts(chunks, part_bytes as usize);
        let result = (self.upload_parts(&mut *upload, key, max_bytes, parts)).await;
        if result.is_err()
            && let Err(error) = self.await_request(key, 0, upload.abort()).await
        {
            tracing::warn!(%error, "cannot abort a multipart upload, whose parts stay in the bucket");
        }
        result
    }

    async fn upload_parts(
        &self,
        upload: &mut dyn MultipartUpload,
        key: &str,
        max_bytes: u64,
        parts: impl Stream<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let mut parts = pin!(parts);
        while let Some(part) = parts.try_next().await? {
            let (byte_count, request) = (part.len() as u64, upload.put_part(part.into()));
            self.send_upload_request(key, byte_count, request).await?;
        }
        // A store may copy the parts before it answers.
        let completion = self.send_upload_request(key, max_bytes, upload.complete());
        completion.await.map(drop)
    }

    async fn send_upload_request<T>(
        &self,
        key: &str,
        body_bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, StoreError> {
        self.shared.suspension.require_inactive()?;
        let timeout = self.get_request_timeout(body_bytes);
        let send = |factor| self.await_with_timeout(key, timeout * factor, request);
        (self.send_within_budget(RequestKind::Write, key, body_bytes, send)).await
    }

    async fn write_file(
        &self,
        directory: PathBuf,
        key: &str,
        max_bytes: u64,
        chunks: impl Stream<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        // `None` ends the content. A channel that closes earlier fails the write.
        let (sender, mut receiver) = mpsc::channel(1);
        let content = std::iter::from_fn(move || match receiver.blocking_recv() {
            Some(chunk) => Option::map(chunk, Ok),
            None => Some(Err(io::Error::other("the upload was cancelled"))),
        });
        let send_chunks = async {
            let mut messages = pin!(chunks.map_ok(Some).chain(stream::iter([Ok(None)])));
            while let Some(message) = messages.try_next().await?
                && sender.send(message).await.is_ok()
            {}
            Ok(())
        };
        let request = put_file(directory, key.to_owned(), content, PutMode::Create);
        // The timeout also covers the production of the chunks.
        let write = self.send_upload_request(key, 2 * max_bytes, request);
        tokio::try_join!(send_chunks, write)?;
        self.sync_directory_entries(key).await
    }
}

/// Some stores require that all parts but the last have the same size.
fn split_parts(
    chunks: impl Stream<Item = Result<Bytes, StoreError>>,
    part_bytes: usize,
) -> impl Stream<Item = Result<Bytes, StoreError>> {
    let state = (Box::pin(chunks.fuse()), BytesMut::new());
    stream::try_unfold(state, move |(mut chunks, mut buffer)| async move {
        while buffer.len() < part_bytes
            && let Some(chunk) = chunks.try_next().await?
        {
            buffer.extend_from_slice(&chunk);
        }
        let part = buffer.split_to(part_bytes.min(buffer.len())).freeze();
        Ok((!part.is_empty()).then_some((part, (chunks, buffer))))
    })
}
