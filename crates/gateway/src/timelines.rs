//! Finds, creates and describes timelines.

use walbroker_catalog::{ConsumerSpec, TimelineRequest, TimelineSpec};
use walbroker_core::{Lsn, NodeId, SegmentSize, TenantId, TimelineId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::create_timeline_request::Consumer;
use walbroker_proto::v1::{CreateTimelineRequest, TimelineDescription};

use crate::access::{Caller, parse_timeline};
use crate::failures::convert_error;
use crate::service::Service;

impl Service {
    /// Returns the timeline with the id `text`, if `caller` may access it. The catalog follows it
    /// until the call ends.
    pub(crate) async fn find_timeline(
        &self,
        caller: &Caller,
        text: &str,
    ) -> Result<TimelineSpec, Failure> {
        let lookup = self
            .lookups
            .find_timeline(caller.get_owner(), parse_timeline(text)?);
        let (spec, pin) = lookup.await?;
        caller.authorize_timeline(&spec)?;
        _ = caller.pin.set(pin);
        Ok(spec)
    }

    /// Precedes each response of a stream, because a consumer's right ends when the catalog names another.
    pub(crate) async fn reauthorize_consumer(
        &self,
        caller: &Caller,
        timeline: TimelineId,
    ) -> Result<(), Failure> {
        if caller.identity.get_consumer_id().is_none() {
            return Ok(());
        }
        let lookup = self.client.find_timeline(timeline);
        caller.authorize_timeline(&lookup.await.map_err(convert_error)?)
    }

    pub(crate) async fn describe_spec(
        &self,
        spec: &TimelineSpec,
    ) -> Result<TimelineDescription, Failure> {
        let search = self.client.get_reader().get_commit_lsn(spec.id);
        let description = build_description(spec, search.await.map_err(convert_error)?);
        let catalog = self.client.get_catalog_client().get_catalog();
        let holds = catalog.list_holds(spec.id).into_iter().map(Into::into);
        Ok(TimelineDescription {
            holds: holds.collect(),
            archive_start_lsn: catalog.get_archive_start_lsn(spec).0,
            parent: catalog
                .get_branch(spec.id)
                .map(|branch| branch.parent.to_string()),
            ..description
        })
    }

    pub(crate) async fn create_or_find_timeline(
        &self,
        caller: &Caller,
        request: CreateTimelineRequest,
    ) -> Result<TimelineDescription, Failure> {
        let request = parse_creation(request)?;
        let catalog = self.client.get_catalog_client();
        let error = match catalog.create_timelines(&[request]).await {
            Ok(specs) => return Ok(build_description(&specs[0], request.start_lsn)),
            Err(error) if error.is_transient() => return Err(convert_error(error.into())),
            Err(error) => error,
        };
        match self.find_timeline(caller, &request.id.to_string()).await {
            Ok(spec)
                if has_parameters(&spec, &request)
                    && catalog.get_catalog().get_branch(spec.id).is_none() =>
            {
                self.describe_spec(&spec).await
            }
            Ok(_) => Err(Failure::new(
                Reason::TimelineExists,
                format_args!(
                    "timeline {} already exists, with other parameters",
                    request.id
                ),
            )),
            Err(failure) if failure.reason == Reason::UnknownTimeline => {
                Err(convert_error(error.into()))
            }
            Err(failure) => Err(failure),
        }
    }
}

fn parse_creation(request: CreateTimelineRequest) -> Result<TimelineRequest, Failure> {
    let build_failure = |message| Failure::new(Reason::InvalidArgument, message);
    let segment_size = match request.segment_size {
        0 => SegmentSize::default(),
        size => SegmentSize::try_from(size).map_err(|error| build_failure(error.to_string()))?,
    };
    let start_lsn = Lsn(request.start_lsn);
    if segment_size.round_down(start_lsn) != start_lsn {
        return Err(build_failure(format!(
            "start_lsn {start_lsn} is no multiple of segment_size {}",
            segment_size.to_bytes()
        )));
    }
    Ok(TimelineRequest {
        tenant: TenantId(request.tenant),
        segment_size,
        start_lsn,
        consumer: match request.consumer {
            None | Some(Consumer::HasPageServer(false)) => Some(ConsumerSpec::NONE),
            Some(Consumer::HasPageServer(true)) => None,
            Some(Consumer::ExternalConsumer(id)) => Some(ConsumerSpec::External(NodeId(id))),
        },
        ..TimelineRequest::new(parse_timeline(&request.timeline)?)
    })
}

fn has_parameters(spec: &TimelineSpec, request: &TimelineRequest) -> bool {
    let has_consumer = match request.consumer {
        Some(consumer) => spec.consumer == consumer,
        None => matches!(spec.consumer, ConsumerSpec::Shard(_)),
    };
    has_consumer
        && (spec.tenant, spec.segment_size, spec.start_lsn)
            == (request.tenant, request.segment_size, request.start_lsn)
}

fn build_description(spec: &TimelineSpec, commit_lsn: Lsn) -> TimelineDescription {
    TimelineDescription {
        timeline: spec.id.to_string(),
        tenant: spec.tenant.0,
        segment_size: spec.segment_size.to_bytes(),
        start_lsn: spec.start_lsn.0,
        has_page_server: matches!(spec.consumer, ConsumerSpec::Shard(_)),
        external_consumer: match spec.consumer {
            ConsumerSpec::External(id) if spec.consumer != ConsumerSpec::NONE => Some(id.0),
            _ => None,
        },
        commit_lsn: commit_lsn.0,
        is_postgres: spec.is_postgres(),
        holds: Vec::new(),
        archive_start_lsn: spec.start_lsn.0,
        parent: None,
    }
}
