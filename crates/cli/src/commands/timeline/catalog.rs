//! `timeline create`, `list` and `set-consumer`, which need only the catalog.

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use serde_json::json;
use walbroker_catalog::{
    Catalog, Change, ConsumerSpec, Listing, TimelineLink, TimelinePage, TimelineRequest,
    TimelineSpec,
};
use walbroker_client::ClientSettings;
use walbroker_core::{Lsn, NodeId, SegmentSize, TenantId, TimelineId};
use walbroker_remote_store::{CatalogClient, MAX_CHANGES_PER_COMMIT};

use crate::catalog::{ListingArguments, open_catalog_as_administrator};
use crate::output::{OutputArguments, format_optional, format_table, write_output};

/// The command then needs about 45 MiB.
pub(super) const PAGE_TIMELINE_COUNT: usize = 25_000;

#[derive(clap::Args)]
#[group(id = "consumer", multiple = false)]
struct ConsumerFlags {
    /// Node id of a program that consumes the log instead of a page server
    #[arg(long, value_name = "ID", value_parser = ConsumerSpec::parse_external_id)]
    external_consumer: Option<NodeId>,
    /// Stream to nobody, and trim each segment once it is in the object store
    #[arg(long)]
    no_consumer: bool,
}

#[derive(clap::Args)]
pub(crate) struct CreateArguments {
    /// Id of the new timeline: 32 hexadecimal digits [default: random]
    #[arg(long, conflicts_with = "count")]
    id: Option<TimelineId>,
    /// Number of timelines, which are created atomically
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=MAX_CHANGES_PER_COMMIT as u64))]
    count: u64,
    /// Tenant whose writers may access the timelines
    #[arg(long, default_value_t)]
    tenant: TenantId,
    /// Size of an uploaded segment: a power of two from 1KiB to 64MiB
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = parse_segment_size)]
    segment_size: SegmentSize,
    /// First LSN of the log: a multiple of the segment size
    #[arg(long, value_name = "LSN", default_value_t)]
    start_lsn: Lsn,
    #[command(flatten)]
    consumer: ConsumerFlags,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    /// Only timelines of this tenant
    #[arg(long)]
    tenant: Option<TenantId>,
    /// Only timelines that this log node or page server holds
    #[arg(long, value_name = "ID")]
    node: Option<NodeId>,
    /// Only timelines with a higher id, such as the last one of an earlier listing
    #[arg(long, value_name = "TIMELINE")]
    after: Option<TimelineId>,
    /// Print at most this many timelines
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    listing: ListingArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
#[command(mut_group("consumer", |group| group.required(true)))]
pub(crate) struct SetConsumerArguments {
    /// Ids of the timelines, which move atomically
    #[arg(required = true)]
    timelines: Vec<TimelineId>,
    #[command(flatten)]
    consumer: ConsumerFlags,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct TimelineEntry {
    #[serde(flatten)]
    spec: TimelineSpec,
    consumer_node: Option<NodeId>,
    #[serde(flatten)]
    link: Option<TimelineLink>,
    /// Of a branch, whose `start_lsn` is its fork.
    #[serde(skip_serializing_if = "Option::is_none")]
    parent: Option<TimelineId>,
}

impl TimelineEntry {
    fn new(spec: TimelineSpec, catalog: &Catalog) -> Self {
        Self {
            spec,
            consumer_node: catalog.get_consumer_node(spec.consumer),
            link: catalog.get_link(spec.id),
            parent: catalog.get_branch(spec.id).map(|branch| branch.parent),
        }
    }

    fn format_row(&self) -> String {
        let TimelineSpec {
            id,
            tenant,
            membership,
            ..
        } = self.spec;
        let segment_size = ByteSize(self.spec.segment_size.to_bytes());
        let replicas: Vec<_> = membership
            .iter_nodes()
            .map(|node| node.to_string())
            .collect();
        let (replicas, consumer) = (replicas.join(","), format_optional(self.consumer_node));
        format!("{id}\t{tenant}\t{segment_size}\t{replicas}\t{consumer}")
    }
}

pub(super) fn generate_timeline_id() -> TimelineId {
    loop {
        let id = TimelineId::from(rand::random::<u128>());
        if !id.has_postgres_format() {
            return id;
        }
    }
}

fn parse_segment_size(text: &str) -> anyhow::Result<SegmentSize> {
    Ok(text
        .parse::<ByteSize>()
        .map_err(|error| anyhow!(error))?
        .as_u64()
        .try_into()?)
}

pub(super) async fn create_timelines(arguments: CreateArguments) -> anyhow::Result<()> {
    let create_request = |_| TimelineRequest {
        tenant: arguments.tenant,
        segment_size: arguments.segment_size,
        start_lsn: arguments.start_lsn,
        consumer: (arguments
            .consumer
            .external_consumer
            .map(ConsumerSpec::External))
        .or(arguments.consumer.no_consumer.then_some(ConsumerSpec::NONE)),
        ..TimelineRequest::new(arguments.id.unwrap_or_else(generate_timeline_id))
    };
    let requests: Vec<_> = (0..arguments.count).map(create_request).collect();
    let client = open_catalog_as_administrator(&arguments.client).await?;
    let specs = client.create_timelines(&requests).await?;
    let catalog = client.get_catalog();
    let entries: Vec<_> = specs
        .iter()
        .map(|spec| TimelineEntry::new(*spec, &catalog))
        .collect();
    arguments.output.print_value(&entries, |_| {
        specs
            .iter()
            .map(|spec| spec.id.to_string())
            .collect::<Vec<_>>()
            .join("\n")
    })
}

/// Prints each page as it arrives. A timeline that exists throughout is listed once.
pub(super) async fn list_timelines(arguments: ListArguments) -> anyhow::Result<()> {
    let find_successor = |id: TimelineId| u128::from(id).checked_add(1).map(TimelineId::from);
    let mut first_id = arguments
        .after
        .map_or(Some(TimelineId::default()), find_successor);
    let (limit, mut printed_count) = (arguments.limit.unwrap_or(usize::MAX), 0);
    let mut complete_client: Option<CatalogClient> = None;
    loop {
        let page = TimelinePage {
            tenant: arguments.tenant,
            node: arguments.node,
            first_id: first_id.unwrap_or_default(),
            max_count: first_id.map_or(0, |_| PAGE_TIMELINE_COUNT.min(limit - printed_count)),
        };
        let client = match complete_client.take() {
            Some(client) => client,
            None => arguments.listing.read_listing(Listing::Page(page)).await?,
        };
        let ((specs, next_id), catalog) = (client.list_page(page), client.get_catalog());
        complete_client = client.has_all_timelines().then_some(client);
        if let Some(node) = arguments.node {
            ensure!(
                catalog.get_node(node).is_some(),
                "node {node} is not registered"
            );
        }
        let entries = Vec::from_iter(
            specs
                .into_iter()
                .map(|spec| TimelineEntry::new(spec, &catalog)),
        );
        first_id = first_id
            .and(next_id)
            .filter(|_| printed_count + entries.len() < limit);
        if !entries.is_empty() || first_id.is_none() {
            write_output(&format_page(
                &entries,
                printed_count == 0,
                arguments.output,
            )?)?;
        }
        printed_count += entries.len();
        if first_id.is_none() {
            return write_output(if arguments.output.json { b"]\n" } else { b"" });
        }
    }
}

/// The pages form one table, or one JSON array without its end.
fn format_page(
    entries: &[TimelineEntry],
    is_first: bool,
    output: OutputArguments,
) -> anyhow::Result<Vec<u8>> {
    if output.json {
        let mut text = serde_json::to_vec(entries)?;
        text.pop();
        if !is_first {
            text.splice(..1, (!entries.is_empty()).then_some(b','));
        }
        return Ok(text);
    }
    let rows = entries.iter().map(TimelineEntry::format_row);
    let table = format_table("TIMELINE\tTENANT\tSEGMENT\tREPLICAS\tPAGE SERVER", rows) + "\n";
    Ok(table
        .split_inclusive('\n')
        .skip(usize::from(!is_first))
        .collect::<String>()
        .into())
}

pub(super) async fn set_consumer(arguments: SetConsumerArguments) -> anyhow::Result<()> {
    let (timelines, node) = (&arguments.timelines, arguments.consumer.external_consumer);
    let build_change = |&timeline| Change::SetConsumer { timeline, node };
    open_catalog_as_administrator(&arguments.client)
        .await?
        .commit_unconditionally(timelines.iter().map(build_change).collect())
        .await?;
    let summary = json!({"timelines": timelines, "consumer_node": node});
    arguments.output.print_value(&summary, |_| match node {
        Some(node) => format!("the consumer is {node}"),
        None => "there is no consumer".to_owned(),
    })
}
