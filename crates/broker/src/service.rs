//! The gRPC service: validates and authorizes each request.

use std::time::UNIX_EPOCH;

use tonic::{Request, Response, Status, Streaming};
use walbroker_broker_core::{Participant, Publication};
use walbroker_core::timeouts::BROKER_SILENCE_TIMEOUT;
use walbroker_core::{TenantId, TimelineId};
use walbroker_proto::broker::require_field;
use walbroker_proto::v1::broker_server::{self, BrokerServer};
use walbroker_proto::v1::fleet_health_server::FleetHealthServer;
use walbroker_proto::v1::{
    BrokerSessionRequest, BrokerSessionResponse, GetFleetRequest, GetFleetResponse,
    GetTimelineRequest, ListWorstTimelinesRequest, ListWorstTimelinesResponse, PublishRequest,
    PublishResponse, TimelineProgress, WatchRequest, WatchResponse,
};
use walbroker_proto::{Routes, SessionRequests, Transport};

use crate::Broker;
use crate::access::{authorize_fleet_view, authorize_reporter};
use crate::health::HealthService;
use crate::queries::parse_id;
use crate::streams::{ResponseStream, create_session_stream, create_watch_stream};

/// Fits a `Publish` call of the largest size. The client library's batches are under 64 KiB.
const MAX_REQUEST_BYTES: usize = 2 << 20;
const MAX_REQUEST_TIMELINES: usize = 10_000;

pub(crate) fn create_routes(health: HealthService, transport: Transport) -> Routes {
    let broker = health.broker.clone();
    let server = BrokerServer::new(Service {
        broker,
        health: health.clone(),
        transport,
    });
    Routes::new(server.max_decoding_message_size(MAX_REQUEST_BYTES))
        .add_service(FleetHealthServer::new(health).max_decoding_message_size(MAX_REQUEST_BYTES))
}

struct Service {
    broker: Broker,
    health: HealthService,
    transport: Transport,
}

#[tonic::async_trait]
impl broker_server::Broker for Service {
    type SessionStream = ResponseStream<BrokerSessionResponse>;
    type WatchStream = ResponseStream<WatchResponse>;

    async fn session(
        &self,
        request: Request<Streaming<BrokerSessionRequest>>,
    ) -> Result<Response<Self::SessionStream>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let mut requests = SessionRequests::new(request, MAX_REQUEST_BYTES);
        let hello = tokio::time::timeout(BROKER_SILENCE_TIMEOUT, requests.message())
            .await
            .map_err(|_| Status::deadline_exceeded("the session's hello did not arrive"))??;
        let participant = Participant::try_from(require_field(hello, "hello")?)?;
        if let Some(reporter) = &participant.reporter {
            authorize_reporter(identity, reporter)?;
        }
        let (health, cluster) = (self.health.clone(), participant.cluster);
        health.wait_for_roster(identity, cluster).await;
        let authorize = move || health.authorize_consumer(identity, cluster);
        authorize()?;
        let session = (self.broker).open_session(participant, identity.get_tenant_restriction())?;
        Ok(Response::new(create_session_stream(
            session, requests, authorize,
        )))
    }

    async fn publish(
        &self,
        request: Request<PublishRequest>,
    ) -> Result<Response<PublishResponse>, Status> {
        let identity = self.transport.get_identity(&request)?;
        let known_session_id = request.get_ref().known_session_id;
        let publication =
            parse_publication(request.into_inner(), identity.get_tenant_restriction())?;
        authorize_reporter(identity, &publication.reporter)?;
        (self.health.wait_for_roster(identity, publication.cluster)).await;
        self.health
            .authorize_consumer(identity, publication.cluster)?;
        let session_id = self.broker.apply_publication(&publication)?;
        Ok(Response::new(PublishResponse {
            is_new_session: known_session_id != Some(session_id),
            session_id,
        }))
    }

    async fn watch(
        &self,
        request: Request<WatchRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let tenant = self
            .transport
            .get_identity(&request)?
            .get_tenant_restriction();
        let request = request.into_inner();
        let timelines = parse_timelines(request.timelines.iter(), "timelines")?;
        require_field(timelines.first(), "timelines")?;
        let cluster = (self.broker.resolve_cluster(&request.cluster)?).ok_or_else(|| {
            Status::failed_precondition("cluster is required, because no node is connected")
        })?;
        let participant = Participant {
            cluster,
            reporter: None,
        };
        let session = self.broker.open_session(participant, tenant)?;
        Ok(Response::new(create_watch_stream(session, &timelines)))
    }

    async fn get_timeline(
        &self,
        request: Request<GetTimelineRequest>,
    ) -> Result<Response<TimelineProgress>, Status> {
        let tenant = self
            .transport
            .get_identity(&request)?
            .get_tenant_restriction();
        let view = self.broker.get_timeline(request.get_ref(), tenant).await?;
        Ok(Response::new(view))
    }

    async fn get_fleet(
        &self,
        request: Request<GetFleetRequest>,
    ) -> Result<Response<GetFleetResponse>, Status> {
        authorize_fleet_view(self.transport.get_identity(&request)?)?;
        self.broker.get_fleet(request.get_ref()).map(Response::new)
    }

    async fn list_worst_timelines(
        &self,
        request: Request<ListWorstTimelinesRequest>,
    ) -> Result<Response<ListWorstTimelinesResponse>, Status> {
        authorize_fleet_view(self.transport.get_identity(&request)?)?;
        let response = self.health.list_worst_timelines(request.get_ref()).await?;
        Ok(Response::new(response))
    }
}

fn parse_publication(
    request: PublishRequest,
    tenant: Option<TenantId>,
) -> Result<Publication, Status> {
    let timelines = parse_timelines(request.reports.keys(), "reports")?;
    let values = request.reports.values().map(|progress| (*progress).into());
    Ok(Publication {
        cluster: parse_id(&request.cluster, "cluster")?,
        reporter: require_field(request.reporter, "reporter")?.try_into()?,
        tenant,
        sequence: match request.sequence {
            0 => UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            sequence => sequence,
        },
        withdrawn_timelines: parse_timelines(
            request.withdrawn_timelines.iter(),
            "withdrawn_timelines",
        )?,
        reports: timelines.into_iter().zip(values).collect(),
        load: request.load.map(Into::into),
    })
}

fn parse_timelines<'a>(
    texts: impl ExactSizeIterator<Item = &'a String>,
    field: &str,
) -> Result<Vec<TimelineId>, Status> {
    if texts.len() > MAX_REQUEST_TIMELINES {
        return Err(Status::invalid_argument(format!(
            "{field} has {} entries: the limit is {MAX_REQUEST_TIMELINES}",
            texts.len()
        )));
    }
    texts.map(|text| parse_id(text, "timeline")).collect()
}
