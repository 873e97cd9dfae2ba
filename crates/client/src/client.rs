//! The entry point for programs that write and read timelines.

use std::time::Duration;

use walbroker_catalog::Listing;
use walbroker_catalog::{CatalogScope, TimelineSpec};
use walbroker_client_core::consumer::ConsumerSettings;
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::{Generation, Lsn, NodeId, TimelineId, WriterKind};
use walbroker_proto::catalog::MAX_WATCHED_TIMELINES;
use walbroker_proto::{Identity, Transport, TransportSettings};
use walbroker_remote_store::{CatalogClient, CatalogQuery};
#[cfg(feature = "store")]
use walbroker_remote_store::{RemoteStore, StoreSettings};

use crate::catalog::connect_to_nodes;
use crate::catalog::{TimelinePin, TimelinePins};
#[cfg(feature = "store")]
use crate::catalog::{connect_through_store, open_offline_catalog};
use crate::progress::Reporter;
use crate::{
    BatchWriter, ClientError, ConsumerError, LogConsumer, LogReader, LogWriter, PageReader,
    TimelineWriter, WriterOptions,
};

/// How a [`Client`] reaches a cluster.
#[derive(Clone, Debug)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
pub struct ClientSettings {
    /// Addresses of some log nodes, which replace --store and its credentials
    #[cfg_attr(
        feature = "clap",
        arg(long, value_name = "HOST:PORT", value_delimiter = ',')
    )]
    pub nodes: Vec<String>,

    /// The object store, whose catalog lists the nodes. It is not used if `nodes` is set.
    #[cfg(feature = "store")]
    #[cfg_attr(feature = "clap", command(flatten))]
    pub store: StoreSettings,

    /// Read and change the catalog in --store itself, because all nodes are stopped
    #[cfg(feature = "store")]
    #[cfg_attr(feature = "clap", arg(long))]
    pub offline: bool,

    #[cfg_attr(feature = "clap", command(flatten))]
    pub transport: TransportSettings,

    /// How long one operation retries unavailable replicas before it fails
    #[cfg_attr(feature = "clap", arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration))]
    pub timeout: Duration,
}

impl ClientSettings {
    /// The default of `timeout`.
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

    /// Like [`Self::from_nodes`], for a client that finds the nodes in the catalog of `store`.
    #[cfg(feature = "store")]
    pub fn new(store: StoreSettings) -> Self {
        Self {
            store,
            ..Self::from_nodes(Vec::<String>::new())
        }
    }

    /// Selects plaintext connections and the default timeout.
    pub fn from_nodes(addresses: impl IntoIterator<Item = impl ToString>) -> Self {
        Self {
            nodes: addresses
                .into_iter()
                .map(|address| address.to_string())
                .collect(),
            #[cfg(feature = "store")]
            store: StoreSettings::default(),
            #[cfg(feature = "store")]
            offline: false,
            transport: TransportSettings::default(),
            timeout: Self::DEFAULT_TIMEOUT,
        }
    }

    /// Sets `offline` unless `nodes` is set, for a caller that changes no catalog entry and must work
    /// while no node answers. Its catalog is still compared with that of a node which does.
    #[cfg(feature = "store")]
    pub fn to_store_reader(&self) -> Self {
        Self {
            offline: self.offline || self.nodes.is_empty(),
            ..self.clone()
        }
    }
}

/// A connection to a cluster. Clones share one writer task, one reader task and their sessions.
///
/// ```no_run
/// use walbroker_client::{Client, ClientError, ClientSettings};
///
/// # async fn run_example(timeline: walbroker_core::TimelineId) -> Result<(), ClientError> {
/// let settings = ClientSettings::from_nodes(["127.0.0.1:7401", "127.0.0.1:7402"]);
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
    /// `None` if `catalog` evicts no timeline.
    pins: Option<TimelinePins>,
}

impl Client {
    /// Opens the catalog with every timeline that the client may see, unless there are over 250,000.
    /// It is then like [`Self::connect_without_listing`]: see [`CatalogClient::has_all_timelines`].
    /// Sessions with log nodes open on first use. During a store outage, and through a node that
    /// runs alone, see [`CatalogClient::is_listing_confirmed`].
    pub async fn connect(settings: &ClientSettings) -> Result<Self, ClientError> {
        let listing = Listing::UpTo(MAX_WATCHED_TIMELINES);
        let error = match Self::connect_with_listing(settings, listing).await {
            Err(error) if error.is_transient() => error,
            result => return result,
        };
        // A node without a peer cannot verify the versions that it has missed.
        let query = CatalogQuery {
            listing: Some(listing),
            accepts_outdated_listing: true,
            ..CatalogQuery::default()
        };
        let connecting = Self::connect_with_scope(settings, CatalogScope::All, query);
        let result = tokio::time::timeout(settings.timeout / 4, connecting).await;
        result.ok().and_then(Result::ok).ok_or(error)
    }

    /// Like [`Self::connect`], with the timelines of `listing`.
    pub async fn connect_with_listing(
        settings: &ClientSettings,
        listing: Listing,
    ) -> Result<Self, ClientError> {
        let query = CatalogQuery {
            listing: Some(listing),
            ..CatalogQuery::default()
        };
        Self::connect_with_scope(settings, CatalogScope::All, query).await
    }

    /// Lists [`Listing::Summary`]. If the catalog cannot be brought up to date, it accepts an outdated
    /// one and also returns the cause.
    #[doc(hidden)]
    #[cfg(feature = "store")]
    pub async fn connect_for_diagnosis(
        settings: &ClientSettings,
    ) -> Result<(Self, Option<ClientError>), ClientError> {
        let query = CatalogQuery {
            listing: Some(Listing::Summary),
            accepts_outdated_listing: true,
            ..CatalogQuery::default()
        };
        let (client, cause) =
            Self::connect_with_fallback(&settings.to_store_reader(), query).await?;
        let store_error = client.catalog.compare_with_nodes().await.err();
        Ok((client, cause.or(store_error.map(Into::into))))
    }

    /// Like [`Self::connect`], but if no node can verify its store's catalog, it accepts that of a node
    /// which runs alone and also returns the cause. The caller may only print that catalog.
    #[doc(hidden)]
    #[cfg(feature = "store")]
    pub async fn connect_for_listing(
        settings: &ClientSettings,
        listing: Listing,
    ) -> Result<(Self, Option<ClientError>), ClientError> {
        let query = CatalogQuery {
            listing: Some(listing),
            accepts_unverified_listing: true,
            ..CatalogQuery::default()
        };
        Self::connect_with_fallback(settings, query).await
    }

    /// Repeats a listing that the nodes have failed with the options of `query`.
    #[cfg(feature = "store")]
    async fn connect_with_fallback(
        settings: &ClientSettings,
        query: CatalogQuery,
    ) -> Result<(Self, Option<ClientError>), ClientError> {
        let has_nodes = !settings.offline;
        if has_nodes {
            // If no node answers, the call fails after one `settings.timeout` instead of two.
            Self::connect_without_listing(settings).await?;
        }
        let cause =
            match Self::connect_with_listing(settings, query.listing.unwrap_or_default()).await {
                Err(error) if has_nodes => error,
                result => return Ok((result?, None)),
            };
        let client = Self::connect_with_scope(settings, CatalogScope::All, query).await?;
        Ok((client, Some(cause)))
    }

    /// Like [`Self::connect`], for a client that uses few of the timelines that it may see. Without
    /// `settings.offline`, its catalog lists only those that it has used or has passed to
    /// [`CatalogClient::look_up_timelines`].
    pub async fn connect_without_listing(settings: &ClientSettings) -> Result<Self, ClientError> {
        Self::connect_with_scope(settings, CatalogScope::All, CatalogQuery::default()).await
    }

    /// Like [`Self::connect`], but need reach only `timeline`, so it indexes no other timeline.
    pub async fn connect_to_timeline(
        settings: &ClientSettings,
        timeline: TimelineId,
    ) -> Result<Self, ClientError> {
        let query = CatalogQuery {
            timelines: vec![timeline],
            ..CatalogQuery::default()
        };
        Self::connect_with_scope(settings, CatalogScope::Timeline(timeline), query).await
    }

    /// `scope` applies with `settings.offline`, and `query` otherwise.
    async fn connect_with_scope(
        settings: &ClientSettings,
        #[cfg_attr(not(feature = "store"), expect(unused_variables))] scope: CatalogScope,
        query: CatalogQuery,
    ) -> Result<Self, ClientError> {
        let (transport, timeout) = (Transport::new(&settings.transport)?, settings.timeout);
        #[cfg(feature = "store")]
        if settings.offline || settings.nodes.is_empty() {
            let store = RemoteStore::open_existing(&settings.store)?;
            let catalog = if settings.offline {
                open_offline_catalog(&transport, store, scope).await?
            } else {
                connect_through_store(&transport, store, query, timeout).await?
            };
            return Ok(Self::new(transport, catalog, timeout));
        }
        let catalog = connect_to_nodes(&transport, &settings.nodes, query, timeout).await?;
        Ok(Self::new(transport, catalog, timeout))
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
            pins: None,
        }
    }

    /// Lets calls keep the timelines that they look up. `pins` are those of the client's catalog.
    #[doc(hidden)]
    pub fn with_pins(self, pins: TimelinePins) -> Self {
        let pins = Some(pins);
        Self { pins, ..self }
    }

    /// See [`TimelinePins::pin_timeline`].
    pub(crate) fn pin_timeline(&self, timeline: TimelineId) -> Option<TimelinePin> {
        Some(self.pins.as_ref()?.pin_timeline(timeline))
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

    /// Returns a timeline's catalog entry, which the catalog follows from then on.
    pub async fn find_timeline(&self, timeline: TimelineId) -> Result<TimelineSpec, ClientError> {
        self.reader.find_timeline(timeline).await
    }

    /// Returns whether the replicas of `spec` know `timeline`, live or deleted. A store that was
    /// restored or copied can lack what their catalog has.
    pub async fn is_known_to_replicas(
        &self,
        spec: &TimelineSpec,
        timeline: TimelineId,
        timeout: Duration,
    ) -> Result<bool, ClientError> {
        let catalog = self.catalog.get_catalog();
        let nodes = (spec.membership.iter_nodes()).filter_map(|node| catalog.get_node(node));
        let addresses = Vec::from_iter(nodes.map(|node| node.address.clone()));
        let query = CatalogQuery {
            timelines: vec![timeline],
            ..CatalogQuery::default()
        };
        let client = connect_to_nodes(&self.transport, &addresses, query, timeout).await?;
        let catalog = client.get_catalog();
        Ok(catalog.get_timeline(timeline).is_some() || catalog.is_deleted(timeline))
    }

    /// Becomes the one writer of `timeline`, which fences every earlier writer.
    pub async fn open_writer(&self, timeline: TimelineId) -> Result<TimelineWriter, ClientError> {
        self.open_writer_as(timeline, WriterKind::Generic).await
    }

    /// Like [`Self::open_writer`], for a writer of `kind`. Log nodes refuse a generic one on a
    /// PostgreSQL timeline.
    pub async fn open_writer_as(
        &self,
        timeline: TimelineId,
        kind: WriterKind,
    ) -> Result<TimelineWriter, ClientError> {
        self.find_timeline(timeline).await?;
        self.writer.open_timeline_as(timeline, kind).await
    }

    /// Ends `timeline` permanently, and returns its end: see [`LogWriter::seal_timeline`].
    pub async fn seal_timeline(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        // A gateway links a promoted server for an administrator.
        if !matches!(self.transport.get_own_identity(), Identity::Gateway(_)) {
            self.transport.require_administrator()?;
        }
        self.find_timeline(timeline).await?;
        self.writer.seal_timeline(timeline).await
    }

    /// Creates a writer for the caller's own event loop, with sessions of its own.
    pub fn create_batch_writer(&self, options: WriterOptions) -> BatchWriter {
        BatchWriter::new(self.transport.clone(), self.catalog.subscribe(), options)
            .with_lookups(&self.catalog)
    }

    /// Creates a reader of pages, with its own connections to the page servers.
    pub fn create_page_reader(&self) -> PageReader {
        PageReader::new(self.transport.clone(), self.catalog.subscribe())
            .with_lookups(&self.catalog)
    }

    /// Creates the external consumer `id`, without timelines. `claim` must exceed that of every
    /// earlier process with this id. Pass it to [`LogConsumer::add_timeline`] too.
    pub fn create_consumer(
        &self,
        broker_addresses: &[String],
        id: NodeId,
        claim: u64,
    ) -> Result<LogConsumer, ConsumerError> {
        let reporter = Reporter {
            node: id,
            role: NodeRole::PageServer,
            rack: String::new(),
            incarnation: Incarnation {
                generation: Generation(claim),
                boot_count: 0,
            },
        };
        self.catalog.follow_consumer(id);
        let (transport, catalog) = (self.transport.clone(), self.catalog.subscribe());
        LogConsumer::start(
            transport,
            catalog,
            broker_addresses,
            reporter,
            ConsumerSettings::default(),
        )
    }

    /// Closes every writer of this client and its clones: see [`LogWriter::close`].
    pub async fn close(self) {
        self.writer.close().await;
    }
}
