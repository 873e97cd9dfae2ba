//! The gRPC service: admits each call, and passes it to its handler.

use std::sync::Arc;

use futures::stream::BoxStream;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};
use walbroker_client::Client;
use walbroker_core::flow::{Account, MemoryBudget, Reservation};
use walbroker_proto::gateway::{Failure, MAX_MESSAGE_BYTES, Reason};
use walbroker_proto::v1::gateway_server::{Gateway, GatewayServer};
use walbroker_proto::v1::{
    AppendBatch, AppendRequest, AppendResponse, AppendResults, CreateBranchRequest,
    CreateBranchResponse, CreateTimelineRequest, DescribeTimelineRequest, ExpireLogRequest,
    ExpireLogResponse, FindLsnRequest, FindLsnResponse, GetRetentionPolicyResponse, Hold,
    HoldRequest, OpenTimelineRequest, OpenTimelineResponse, PingRequest, PingResponse, ReadRequest,
    ReadResponse, ReleaseHoldResponse, RetentionScope, SetRetentionPolicyRequest,
    SetRetentionPolicyResponse, SubscribeRequest, SubscribeResponse, TimelineDescription,
};
use walbroker_proto::{Routes, SessionRequests, Transport, create_stream_response};
use walbroker_service::ServiceContext;

use crate::access::{Access, Caller};
use crate::contact::Contact;
use crate::lookups::Lookups;
use crate::metrics::Metrics;
use crate::rates::TenantRates;
use crate::sessions::start_session;
use crate::writes::Writers;

/// What the calls of all tenants share. A lone tenant may use three quarters: 24,576 calls.
const CALL_MEMORY_BYTES: u64 = 256 << 20;
/// The task, the HTTP/2 stream and the codec buffers of a call.
const CALL_BYTES: u64 = 8 << 10;
/// Each is a catalog commit, which reaches every node.
const HOLD_CHANGES_PER_SECOND: f64 = 10.0;
/// Each can take some hundred reads of the store.
const LOOKUPS_PER_SECOND: f64 = 2.0;

pub(crate) type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// Clones share all state.
#[derive(Clone)]
pub(crate) struct Service {
    pub(crate) client: Client,
    contact: Contact,
    pub(crate) lookups: Arc<Lookups>,
    /// The listener's transport, whose budget holds incomplete requests and unread responses.
    transport: Transport,
    call_memory: MemoryBudget,
    writers: Arc<Writers>,
    pub(crate) hold_rates: Arc<TenantRates>,
    pub(crate) lookup_rates: Arc<TenantRates>,
    pub(crate) metrics: Metrics,
    pub(crate) shutdown: CancellationToken,
}

pub(crate) fn create_routes(
    client: Client,
    contact: Contact,
    lookups: Arc<Lookups>,
    writers: Writers,
    metrics: Metrics,
    context: &ServiceContext,
) -> Routes {
    let service = Service {
        client,
        contact,
        lookups,
        transport: context.transport.clone(),
        call_memory: MemoryBudget::new(CALL_MEMORY_BYTES),
        writers: Arc::new(writers),
        hold_rates: Arc::new(TenantRates::new(
            HOLD_CHANGES_PER_SECOND,
            "changes of holds",
        )),
        lookup_rates: Arc::new(TenantRates::new(
            LOOKUPS_PER_SECOND,
            "lookups of a time or a policy",
        )),
        metrics,
        shutdown: context.shutdown.clone(),
    };
    Routes::new(GatewayServer::new(service).max_decoding_message_size(MAX_MESSAGE_BYTES))
}

impl Service {
    /// Refuses a call that its certificate does not permit, or that exceeds its tenant's share.
    pub(crate) fn admit_call<T>(
        &self,
        request: &Request<T>,
        access: Access,
    ) -> Result<Caller, Status> {
        let identity = self.transport.get_identity(request)?;
        access.authorize_identity(identity)?;
        let account = Account::Connections(identity.into());
        let Some(memory) = self.call_memory.try_reserve_burst(account, CALL_BYTES) else {
            self.metrics.refused_calls.inc();
            let message =
                format_args!("the open calls of {identity} fill its share of the gateway");
            return Err(Failure::new(Reason::Overloaded, message).into());
        };
        Ok(Caller {
            identity,
            pin: Default::default(),
            _call_memory: memory,
        })
    }

    /// Waits until the share of `caller` admits a response of `byte_count`. The listener charges the
    /// response itself from when it has it.
    pub(crate) async fn reserve_response(&self, caller: &Caller, byte_count: u64) -> Reservation {
        let account = Account::Responses(caller.get_owner());
        self.transport.reserve_memory(account, byte_count).await
    }
}

#[tonic::async_trait]
impl Gateway for Service {
    type AppendSessionStream = ResponseStream<AppendResults>;
    type ReadStream = ResponseStream<ReadResponse>;
    type SubscribeStream = ResponseStream<SubscribeResponse>;

    async fn ping(&self, _: Request<PingRequest>) -> Result<Response<PingResponse>, Status> {
        Ok(Response::new(PingResponse {}))
    }

    async fn create_timeline(
        &self,
        request: Request<CreateTimelineRequest>,
    ) -> Result<Response<TimelineDescription>, Status> {
        let caller = self.admit_call(&request, Access::Create)?;
        let creation = self.create_or_find_timeline(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(creation).await?))
    }

    async fn create_branch(
        &self,
        request: Request<CreateBranchRequest>,
    ) -> Result<Response<CreateBranchResponse>, Status> {
        let caller = self.admit_call(&request, Access::Create)?;
        let creation = self.create_or_find_branch(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(creation).await?))
    }

    async fn describe_timeline(
        &self,
        request: Request<DescribeTimelineRequest>,
    ) -> Result<Response<TimelineDescription>, Status> {
        let caller = self.admit_call(&request, Access::Read)?;
        let description = async {
            let spec = self.find_timeline(&caller, &request.get_ref().timeline);
            self.describe_spec(&spec.await?).await
        };
        Ok(Response::new(self.contact.run_call(description).await?))
    }

    async fn open_timeline(
        &self,
        request: Request<OpenTimelineRequest>,
    ) -> Result<Response<OpenTimelineResponse>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let opening = self.writers.open_timeline(caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(opening).await?))
    }

    async fn append(
        &self,
        request: Request<AppendRequest>,
    ) -> Result<Response<AppendResponse>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let append = self.writers.append_data(caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(append).await?))
    }

    async fn append_session(
        &self,
        request: Request<Streaming<AppendBatch>>,
    ) -> Result<Response<Self::AppendSessionStream>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let requests = SessionRequests::new(request, MAX_MESSAGE_BYTES);
        let responses = start_session(
            self.writers.clone(),
            caller,
            requests,
            self.shutdown.clone(),
        );
        Ok(create_stream_response(self.contact.limit_stream(responses)))
    }

    async fn read(
        &self,
        request: Request<ReadRequest>,
    ) -> Result<Response<Self::ReadStream>, Status> {
        let caller = self.admit_call(&request, Access::Read)?;
        let chunks = self.start_read(caller, request.into_inner());
        let chunks = self.contact.run_call(chunks).await?;
        Ok(create_stream_response(self.contact.limit_stream(chunks)))
    }

    async fn subscribe(
        &self,
        request: Request<SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        let caller = self.admit_call(&request, Access::Read)?;
        let responses = self.start_subscription(caller, request.into_inner());
        let responses = self.contact.run_call(responses).await?;
        Ok(create_stream_response(self.contact.limit_stream(responses)))
    }

    async fn create_hold(&self, request: Request<HoldRequest>) -> Result<Response<Hold>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let change = self.create_named_hold(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(change).await?))
    }

    async fn advance_hold(&self, request: Request<HoldRequest>) -> Result<Response<Hold>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let change = self.advance_named_hold(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(change).await?))
    }

    async fn release_hold(
        &self,
        request: Request<HoldRequest>,
    ) -> Result<Response<ReleaseHoldResponse>, Status> {
        let caller = self.admit_call(&request, Access::Write)?;
        let change = self.release_named_hold(&caller, request.into_inner());
        self.contact.run_call(change).await?;
        Ok(Response::new(ReleaseHoldResponse {}))
    }

    async fn set_retention_policy(
        &self,
        request: Request<SetRetentionPolicyRequest>,
    ) -> Result<Response<SetRetentionPolicyResponse>, Status> {
        let caller = self.admit_call(&request, Access::Expire)?;
        let change = self.change_policy(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(change).await?))
    }

    async fn get_retention_policy(
        &self,
        request: Request<RetentionScope>,
    ) -> Result<Response<GetRetentionPolicyResponse>, Status> {
        let caller = self.admit_call(&request, Access::Read)?;
        let lookup = self.describe_policy(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(lookup).await?))
    }

    async fn find_lsn(
        &self,
        request: Request<FindLsnRequest>,
    ) -> Result<Response<FindLsnResponse>, Status> {
        let caller = self.admit_call(&request, Access::Read)?;
        let lookup = self.look_up_time(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(lookup).await?))
    }

    async fn expire_log(
        &self,
        request: Request<ExpireLogRequest>,
    ) -> Result<Response<ExpireLogResponse>, Status> {
        let caller = self.admit_call(&request, Access::Expire)?;
        let expiry = self.run_expiry(&caller, request.into_inner());
        Ok(Response::new(self.contact.run_call(expiry).await?))
    }
}
