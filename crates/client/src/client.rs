//! The entry point for programs that write and read timelines.

use std::time::Duration;

use walbroker_core::catalog::{CatalogScope, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::{Transport, TransportSettings};
use walbroker_remote_store::{CatalogClient, RemoteStore, StoreSettings};

use crate::{
    BatchWriter, ClientError, LogReader, LogWriter, PageReader, TimelineWriter, WriterOptions,
};

/// How a [`Client`] reaches a cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientSettings {
    /// The object store that holds the catalog. A client only reads it.
    #[command(flatten)]
    pub store: StoreSettings,

    #[command(flatten)]
    pub transport: TransportSettings,

    /// How long one operation retries unavailable replicas before it fails
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

impl ClientSettings {
    /// The default of `timeout`.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

    /// Selects plaintext connections and the default timeout.
    pub fn new(store: StoreSettings) -> Self {
        Self {
            store,
            transport: TransportSettings::default(),
            timeout: Self::DEFAULT_TIMEOUT,
        }
    }
}

/// A connection to a cluster. Clones share one writer task, one reader task and their sessions.
///
/// ```no_run
/// use walbroker_client::{Client, ClientError, ClientSettings};
/// use walbroker_remote_store::StoreSettings;
///
/// # async fn run_example(timeline: walbroker_core::TimelineId) -> Result<(), ClientError> {
/// let settings = ClientSettings::new(StoreSettings::from_directory("cluster/store"));
/// let client = Client::connect(&settings).await?;
///
/// let writer = client.open_writer(timeline).await?;
/// let start_lsn = writer.get_commit_lsn();
/// let end_lsn = writer.append("a record").await?;
///
/// let data = client.get_reader().read_range(timeline, start_lsn..end_lsn).await?;
/// assert_eq!(data, "a record");
/// client.close().await;
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    catalog: CatalogClient,
    writer: LogWriter,
    reader: LogReader,
}

impl Client {
    /// Loads the catalog. Sessions with log nodes open on first use.
    pub async fn connect(settings: &ClientSettings) -> Result<Self, ClientError> {
        Self::connect_with_scope(settings, CatalogScope::All).await
    }

    /// Like [`Self::connect`], but reaches only `timeline`, so it indexes no other timeline.
    pub async fn connect_to_timeline(
        settings: &ClientSettings,
        timeline: TimelineId,
    ) -> Result<Self, ClientError> {
        Self::connect_with_scope(settings, CatalogScope::Timeline(timeline)).await
    }

    async fn connect_with_scope(
        settings: &ClientSettings,
        scope: CatalogScope,
    ) -> Result<Self, ClientError> {
        let transport = Transport::new(&settings.transport)?;
        let store = RemoteStore::open_existing(&settings.store)?;
        let catalog = CatalogClient::open(store, scope, None).await?;
        Ok(Self::new(transport, catalog, settings.timeout))
    }

    /// Creates a client from its parts, in a tokio runtime. `catalog` needs [`CatalogScope::All`].
    pub fn new(transport: Transport, catalog: CatalogClient, timeout: Duration) -> Self {
        let batch_writer = BatchWriter::new(
            transport.clone(),
            catalog.subscribe(),
            WriterOptions::default(),
        );
        Self {
            writer: LogWriter::start(batch_writer, timeout),
            reader: LogReader::start(transport.clone(), catalog.clone(), timeout),
            transport,
            catalog,
        }
    }

    /// Returns the transport, for connections to brokers and page servers.
    pub fn get_transport(&self) -> &Transport {
        &self.transport
    }

    /// Returns the catalog client, which also creates and deletes timelines.
    pub fn get_catalog_client(&self) -> &CatalogClient {
        &self.catalog
    }

    /// Returns the reader of committed bytes and replica states.
    pub fn get_reader(&self) -> &LogReader {
        &self.reader
    }

    /// Returns a timeline's catalog entry, reading the store if the timeline is not yet known.
    pub async fn find_timeline(&self, timeline: TimelineId) -> Result<TimelineSpec, ClientError> {
        self.reader.find_timeline(timeline).await
    }

    /// Becomes the one writer of `timeline`, which fences every earlier writer.
    pub async fn open_writer(&self, timeline: TimelineId) -> Result<TimelineWriter, ClientError> {
        self.find_timeline(timeline).await?;
        self.writer.open_timeline(timeline).await
    }

    /// Ends `timeline` permanently, and returns its end: see [`LogWriter::seal_timeline`].
    pub async fn seal_timeline(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        self.find_timeline(timeline).await?;
        self.writer.seal_timeline(timeline).await
    }

    /// Creates a writer for the caller's own event loop, with sessions of its own.
    pub fn create_batch_writer(&self, options: WriterOptions) -> BatchWriter {
        BatchWriter::new(self.transport.clone(), self.catalog.subscribe(), options)
    }

    /// Creates a reader of pages, with its own connections to the page servers.
    pub fn create_page_reader(&self) -> PageReader {
        PageReader::new(self.transport.clone(), self.catalog.subscribe())
    }

    /// Closes every writer of this client and its clones: see [`LogWriter::close`].
    pub async fn close(self) {
        self.writer.close().await;
    }
}
