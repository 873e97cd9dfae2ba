//! The S3 operations of the store service.

use std::collections::{HashMap, HashSet};
use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, stream};
use hyper::StatusCode;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use s3s::auth::{S3Auth, SecretKey};
use s3s::crypto::{Checksum, Crc64Nvme, Md5};
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, CommonPrefix,
    CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CreateMultipartUploadInput,
    CreateMultipartUploadOutput, DeleteObjectInput, DeleteObjectOutput, ETag, GetObjectInput,
    GetObjectOutput, HeadObjectInput, HeadObjectOutput, ListObjectsV2Input, ListObjectsV2Output,
    Object, PutObjectInput, PutObjectOutput, StreamingBlob, UploadPartInput, UploadPartOutput,
};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::time::Instant;
use walbroker_remote_store::keys::parse_segment_key;
use walbroker_service::{find_memory_limit, get_monotonic_nanos};
use xxhash_rust::xxh3::xxh3_64;

use super::faults::FaultTable;
use super::multipart::UploadTable;
use super::objects::{ObjectTable, StoredObject};
use super::record::RequestLog;
use super::{
    BUCKET, RequestMethod, RequestOutcome, RequestRecord, StoreFault, StoreLatency,
    StoreServiceSettings,
};

// `s3s` logs each 5xx response as an error, so injected faults pass through it with these statuses.
/// Closes the connection instead of being sent.
pub(super) const LOST_REPLY_STATUS: StatusCode = StatusCode::GONE;
/// Is sent as 503.
pub(super) const REFUSAL_STATUS: StatusCode = StatusCode::TOO_MANY_REQUESTS;
const MAX_BODY_BYTES: usize = 1 << 30;
/// S3's limit on the entries of one page of a listing.
const MAX_PAGE_ENTRIES: i32 = 1000;
/// Below this size, copying to or from the page cache costs less than a switch of threads.
const MAX_INLINE_IO_BYTES: u64 = 256 << 10;
/// By default, objects may take this fraction of the machine's memory. Further ones are files.
const MEMORY_DIVISOR: u64 = 8;
/// The unit in which PUTs take turns on a limited link.
const LINK_CHUNK_BYTES: u64 = 16 << 10;

pub(super) struct State {
    pub(super) secret_access_key: String,
    pub(super) objects: ObjectTable,
    pub(super) uploads: Mutex<UploadTable>,
    pub(super) faults: Mutex<FaultTable>,
    pub(super) log: Mutex<RequestLog>,
    pub(super) stalled_keys: Mutex<HashSet<String>>,
    /// When the limited link of each caller becomes idle.
    link_idle_times: Mutex<HashMap<String, Instant>>,
    latency: StoreLatency,
    latency_random: Mutex<SmallRng>,
    clock_lag: std::time::Duration,
}

impl State {
    pub(super) fn new(directory: PathBuf, settings: &StoreServiceSettings) -> Self {
        let default_limit = find_memory_limit().map_or(0, |limit| limit.0 / MEMORY_DIVISOR);
        let memory_limit = settings.memory_limit.unwrap_or(default_limit);
        Self {
            secret_access_key: settings.secret_access_key.clone(),
            objects: ObjectTable::new(directory, memory_limit as usize),
            faults: Mutex::new(FaultTable::new(settings.seed)),
            latency: settings.latency,
            clock_lag: settings.clock_lag,
            latency_random: Mutex::new(SmallRng::seed_from_u64(!settings.seed)),
            uploads: Mutex::default(),
            log: Mutex::default(),
            stalled_keys: Mutex::default(),
            link_idle_times: Mutex::default(),
        }
    }
}

/// A request in progress, which is recorded when it is dropped.
struct Exchange {
    state: Arc<State>,
    record: RequestRecord,
    ignores_crc: bool,
    ignores_md5: bool,
}

impl Drop for Exchange {
    fn drop(&mut self) {
        if self.record.completed_nanos == 0 {
            self.record.completed_nanos = get_monotonic_nanos();
        }
        self.state.log.lock().push_record(self.record.clone());
    }
}

impl Exchange {
    /// Waits out the request's delays, and fails if a fault refuses the request.
    async fn inject_faults(&mut self) -> S3Result<()> {
        let faults = self.state.faults.lock().draw_faults(&self.record);
        let latency = self
            .state
            .latency
            .draw_sample(&mut *self.state.latency_random.lock());
        if let Some(latency) = latency {
            let deadline = Instant::now() + latency;
            tokio::time::sleep_until(deadline).await;
            self.record.lag_micros = Some(deadline.elapsed().as_micros() as u64);
        }
        let mut deciding_fault = None;
        for (fault, removal) in faults {
            self.record.fault = Some(fault);
            match fault {
                StoreFault::Latency(delay) => tokio::time::sleep(delay).await,
                StoreFault::Bandwidth(rate) => self.transfer_body(rate).await,
                StoreFault::Stall => {
                    let key = self.record.key.clone();
                    self.state.stalled_keys.lock().insert(key);
                    removal.cancelled().await
                }
                StoreFault::IgnoredCrc => self.ignores_crc = true,
                StoreFault::IgnoredChecksums => (self.ignores_crc, self.ignores_md5) = (true, true),
                StoreFault::NonAtomicCreate(delay) => {
                    if self.state.objects.get_object(&self.record.key).is_none() {
                        deciding_fault = deciding_fault.or(Some(StoreFault::IgnoredCondition));
                    }
                    tokio::time::sleep(delay).await;
                }
                _ => deciding_fault = deciding_fault.or(Some(fault)),
            }
        }
        self.record.fault = deciding_fault.or(self.record.fault);
        match deciding_fault {
            Some(StoreFault::Refusal) => Err(build_fault_error(REFUSAL_STATUS)),
            Some(StoreFault::Conflict) => Err(s3_error!(ConditionalRequestConflict)),
            _ => Ok(()),
        }
    }

    async fn transfer_body(&self, bytes_per_second: NonZeroU64) {
        let (mut remaining_bytes, mut time) = (self.record.byte_count, Instant::now());
        while remaining_bytes > 0 {
            let byte_count = remaining_bytes.min(LINK_CHUNK_BYTES);
            remaining_bytes -= byte_count;
            let duration = Duration::from_nanos(byte_count * 1_000_000_000 / bytes_per_second);
            // Each chunk follows the planned end of the last, so late timers cost no bandwidth.
            time = *(self.state.link_idle_times.lock())
                .entry(self.record.caller.clone())
                .and_modify(|idle_time| *idle_time = time.max(*idle_time) + duration)
                .or_insert(time + duration);
            tokio::time::sleep_until(time).await;
        }
    }

    /// Runs `operation` under the request's faults. The task outlives a caller that disconnects.
    async fn run_operation<T: Send + 'static>(
        mut self,
        operation: impl FnOnce(&mut Self) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let task = tokio::spawn(async move {
            self.inject_faults().await?;
            match self.record.fault {
                Some(StoreFault::LostReply) => drop(operation(&mut self)),
                Some(StoreFault::LatePut(delay)) => drop(tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    operation(&mut self)
                })),
                _ => return operation(&mut self),
            }
            Err(build_fault_error(LOST_REPLY_STATUS))
        });
        task.await.map_err(S3Error::internal_error)?
    }

    async fn receive_body(
        &mut self,
        content_length: Option<i64>,
        body: Option<StreamingBlob>,
    ) -> S3Result<Vec<u8>> {
        let body_bytes = content_length.ok_or_else(|| s3_error!(MissingContentLength))? as usize;
        if body_bytes > MAX_BODY_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let mut data = Vec::with_capacity(body_bytes);
        let mut body = stream::iter(body).flatten();
        while let Some(chunk) = body.next().await {
            data.extend_from_slice(&chunk.map_err(|_| s3_error!(IncompleteBody))?);
            self.record.byte_count = data.len() as u64;
        }
        Ok(data)
    }

    fn has_valid_checksums(&self, input: &PutObjectInput, data: &[u8]) -> bool {
        let is_valid = |expected: &Option<String>, compute: &dyn Fn() -> String| {
            expected
                .as_ref()
                .is_none_or(|expected| *expected == compute())
        };
        let compute_crc = || BASE64_STANDARD.encode(Crc64Nvme::checksum(data));
        let compute_md5 = || BASE64_STANDARD.encode(Md5::checksum(data));
        (self.ignores_crc || is_valid(&input.checksum_crc64nvme, &compute_crc))
            && (self.ignores_md5 || is_valid(&input.content_md5, &compute_md5))
    }

    fn put_object(
        &mut self,
        input: PutObjectInput,
        mut data: Vec<u8>,
    ) -> S3Result<PutObjectOutput> {
        if let (Some(StoreFault::BrokenBody), Some(byte)) = (self.record.fault, data.last_mut()) {
            *byte ^= 1;
            self.record.content_hash = None;
        }
        if !run_file_io(data.len() as u64, || {
            Ok(self.has_valid_checksums(&input, &data))
        })? {
            return Err(s3_error!(BadDigest));
        }
        let content_hash = *self
            .record
            .content_hash
            .get_or_insert_with(|| xxh3_64(&data));
        let objects = &self.state.objects;
        let object = run_file_io(data.len() as u64, || {
            objects.create_object(data, content_hash, input.metadata)
        })?;
        let is_conditional = input.if_none_match.is_some()
            && self.record.fault != Some(StoreFault::IgnoredCondition);
        (self.record.outcome, self.record.completed_nanos) =
            objects.insert_object(&input.key, object, is_conditional);
        if self.record.outcome == RequestOutcome::AlreadyExists {
            return Err(s3_error!(PreconditionFailed));
        }
        Ok(PutObjectOutput {
            e_tag: Some(format_etag(content_hash)),
            ..PutObjectOutput::default()
        })
    }

    fn find_object(&mut self) -> S3Result<Arc<StoredObject>> {
        let object = self.state.objects.get_object(&self.record.key);
        let Some(object) = object.filter(|_| self.record.fault != Some(StoreFault::FalseAbsence))
        else {
            self.record.outcome = RequestOutcome::NotFound;
            return Err(s3_error!(NoSuchKey));
        };
        Ok(object)
    }

    fn head_object(&mut self) -> S3Result<HeadObjectOutput> {
        let object = self.find_object()?;
        self.record.outcome = RequestOutcome::Succeeded;
        Ok(HeadObjectOutput {
            content_length: Some(object.byte_count as i64),
            e_tag: Some(format_etag(object.content_hash)),
            metadata: object.metadata.clone(),
            last_modified: Some((object.creation_time - self.state.clock_lag).into()),
            ..HeadObjectOutput::default()
        })
    }

    fn get_object(&mut self, input: &GetObjectInput) -> S3Result<GetObjectOutput> {
        let object = self.find_object()?;
        if self.record.fault == Some(StoreFault::ArchivedObject) {
            return Err(s3_error!(InvalidObjectState));
        }
        let requested = input
            .range
            .map(|range| range.check(object.byte_count))
            .transpose()?;
        let range = requested.clone().unwrap_or(0..object.byte_count);
        self.record.byte_count = range.end - range.start;
        let mut data = run_file_io(self.record.byte_count, || object.read_range(range))?;
        if self.record.fault == Some(StoreFault::CorruptFirstGet) && !data.is_empty() {
            data = [&[data[0] ^ 1], &data[1..]].concat().into();
        }
        self.record.outcome = RequestOutcome::Succeeded;
        let body = if self.record.fault == Some(StoreFault::BrokenBody) {
            let error = io::Error::from(io::ErrorKind::ConnectionAborted);
            // The yield lets the headers and the first half reach the socket before the error.
            StreamingBlob::wrap(
                stream::iter([Ok(data.slice(..data.len() / 2)), Err(error)]).then(async |chunk| {
                    tokio::task::yield_now().await;
                    chunk
                }),
            )
        } else {
            s3s::Body::from(data).into()
        };
        Ok(GetObjectOutput {
            body: Some(body),
            content_length: Some(self.record.byte_count as i64),
            content_range: requested.map(|range| {
                format!(
                    "bytes {}-{}/{}",
                    range.start,
                    range.end - 1,
                    object.byte_count
                )
            }),
            e_tag: Some(format_etag(object.content_hash)),
            metadata: object.metadata.clone(),
            last_modified: Some((object.creation_time - self.state.clock_lag).into()),
            ..GetObjectOutput::default()
        })
    }

    fn list_objects(&mut self, input: ListObjectsV2Input) -> ListObjectsV2Output {
        let page = self.state.objects.list_page(
            &self.record.key,
            &input
                .continuation_token
                .or(input.start_after)
                .unwrap_or_default(),
            input.delimiter.as_deref(),
            input
                .max_keys
                .unwrap_or(MAX_PAGE_ENTRIES)
                .clamp(1, MAX_PAGE_ENTRIES) as usize,
        );
        self.record.outcome = RequestOutcome::Succeeded;
        let objects = page.objects.into_iter().map(|object| Object {
            key: Some(object.key),
            size: Some(object.byte_count as i64),
            last_modified: Some(SystemTime::UNIX_EPOCH.into()),
            ..Object::default()
        });
        let prefixes = page.common_prefixes.into_iter().map(|prefix| CommonPrefix {
            prefix: Some(prefix),
        });
        ListObjectsV2Output {
            contents: Some(objects.collect()),
            common_prefixes: Some(prefixes.collect()),
            is_truncated: Some(page.continuation.is_some()),
            next_continuation_token: page.continuation,
            ..ListObjectsV2Output::default()
        }
    }

    fn delete_object(&mut self) -> DeleteObjectOutput {
        self.record.outcome = match self.state.objects.remove_object(&self.record.key) {
            Some(_) => RequestOutcome::Succeeded,
            None => RequestOutcome::NotFound,
        };
        DeleteObjectOutput::default()
    }
}

fn run_file_io<T>(byte_count: u64, operation: impl FnOnce() -> io::Result<T>) -> S3Result<T> {
    let result = if byte_count <= MAX_INLINE_IO_BYTES {
        operation()
    } else {
        tokio::task::block_in_place(operation)
    };
    result.map_err(S3Error::internal_error)
}

fn build_fault_error(status: StatusCode) -> S3Error {
    let mut error = s3_error!(ServiceUnavailable);
    error.set_status_code(status);
    error
}

/// Both forms of a segment have one hash. The standard decoder keeps that independent of the product's.
fn hash_content(key: &str, body: &[u8]) -> u64 {
    let is_compressed = parse_segment_key(key).is_some() && body.get(8..12) == Some(b"WBSZ");
    match is_compressed.then(|| zstd::decode_all(body)) {
        Some(Ok(content)) => xxh3_64(&content),
        _ => xxh3_64(body),
    }
}

fn format_etag(content_hash: u64) -> ETag {
    ETag::Strong(format!("{content_hash:016x}"))
}

pub(super) struct Handler(pub(super) Arc<State>);

impl Handler {
    fn begin_exchange<T>(
        &self,
        request: &S3Request<T>,
        method: RequestMethod,
        bucket: &str,
        key: &str,
    ) -> S3Result<Exchange> {
        if bucket != BUCKET {
            return Err(s3_error!(NoSuchBucket));
        }
        let credentials = request
            .credentials
            .as_ref()
            .ok_or_else(|| s3_error!(AccessDenied))?;
        let record = RequestRecord {
            caller: credentials.access_key.clone(),
            method,
            key: key.to_owned(),
            received_nanos: get_monotonic_nanos(),
            completed_nanos: 0,
            lag_micros: None,
            byte_count: 0,
            content_hash: None,
            outcome: RequestOutcome::Failed,
            fault: None,
        };
        Ok(Exchange {
            state: self.0.clone(),
            record,
            ignores_crc: false,
            ignores_md5: false,
        })
    }
}

#[async_trait::async_trait]
impl S3Auth for Handler {
    async fn get_secret_key(&self, _access_key: &str) -> S3Result<SecretKey> {
        Ok(self.0.secret_access_key.as_str().into())
    }
}

#[async_trait::async_trait]
impl S3 for Handler {
    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let mut exchange = self.begin_exchange(
            &request,
            RequestMethod::Put,
            &request.input.bucket,
            &request.input.key,
        )?;
        let mut input = request.input;
        let data = exchange
            .receive_body(input.content_length, input.body.take())
            .await?;
        exchange.record.content_hash = Some(hash_content(&input.key, &data));
        exchange
            .run_operation(|exchange| exchange.put_object(input, data))
            .await
            .map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        _request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.0.uploads.lock().create_upload()),
            ..CreateMultipartUploadOutput::default()
        }))
    }

    /// It counts as a PUT in faults and records.
    async fn upload_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> S3Result<S3Response<UploadPartOutput>> {
        let UploadPartInput { bucket, key, .. } = &request.input;
        let mut exchange = self.begin_exchange(&request, RequestMethod::Put, bucket, key)?;
        let input = request.input;
        let data = exchange
            .receive_body(input.content_length, input.body)
            .await?;
        let (id, number, e_tag) = (
            input.upload_id,
            input.part_number,
            format_etag(xxh3_64(&data)),
        );
        let insert_part = move |exchange: &mut Exchange| {
            exchange
                .state
                .uploads
                .lock()
                .insert_part(&id, number, data)?;
            exchange.record.outcome = RequestOutcome::Succeeded;
            Ok(())
        };
        exchange.run_operation(insert_part).await?;
        Ok(S3Response::new(UploadPartOutput {
            e_tag: Some(e_tag),
            ..UploadPartOutput::default()
        }))
    }

    /// It counts as a PUT without a body in faults and records.
    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        let CompleteMultipartUploadInput { bucket, key, .. } = &request.input;
        let exchange = self.begin_exchange(&request, RequestMethod::Put, bucket, key)?;
        let (key, id) = (request.input.key, request.input.upload_id);
        let store_object = move |exchange: &mut Exchange| {
            let data = exchange.state.uploads.lock().complete_upload(&id)?;
            let input = PutObjectInput {
                key,
                ..PutObjectInput::default()
            };
            exchange.put_object(input, data)
        };
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            e_tag: exchange.run_operation(store_object).await?.e_tag,
            ..CompleteMultipartUploadOutput::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<AbortMultipartUploadOutput>> {
        (self.0.uploads.lock()).remove_upload(&request.input.upload_id)?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        self.begin_exchange(
            &request,
            RequestMethod::Get,
            &request.input.bucket,
            &request.input.key,
        )?
        .run_operation(move |exchange| exchange.get_object(&request.input))
        .await
        .map(S3Response::new)
    }

    /// It counts as a GET in faults and records.
    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let HeadObjectInput { bucket, key, .. } = &request.input;
        self.begin_exchange(&request, RequestMethod::Get, bucket, key)?
            .run_operation(Exchange::head_object)
            .await
            .map(S3Response::new)
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let prefix = request.input.prefix.as_deref().unwrap_or("");
        self.begin_exchange(&request, RequestMethod::List, &request.input.bucket, prefix)?
            .run_operation(move |exchange| Ok(exchange.list_objects(request.input)))
            .await
            .map(S3Response::new)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let DeleteObjectInput { bucket, key, .. } = &request.input;
        self.begin_exchange(&request, RequestMethod::Delete, bucket, key)?
            .run_operation(|exchange| Ok(exchange.delete_object()))
            .await
            .map(S3Response::new)
    }
}
