//! The gRPC services of one server.

use std::convert::Infallible;

use tokio::sync::watch;
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::{Request, Response};
use tonic::server::NamedService;
use tonic::service::AxumBody;
use tonic::service::interceptor::{InterceptedService, Interceptor};
use tonic_reflection::pb::{v1, v1alpha};
use tonic_reflection::server::Builder;

use super::FramedAcceptor;

const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// A request names one symbol or file. Its call keeps a buffer of that size, and echoes it.
const MAX_REFLECTION_REQUEST_BYTES: usize = 4 << 10;

/// Some walbroker services, with health checks and reflection.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    services: tonic::service::Routes,
    names: Vec<&'static str>,
    /// Health checks and reflection come with the [`DeferredRoutes`].
    is_deferred: bool,
    pub(super) framed: Option<FramedAcceptor>,
}

/// Completes the result of [`Routes::defer_remaining_services`].
#[derive(Debug)]
pub struct DeferredRoutes {
    sender: watch::Sender<Option<tonic::service::Routes>>,
    early_names: Vec<&'static str>,
}

impl DeferredRoutes {
    /// Passes the waiting requests, and all later ones, to `routes`.
    pub fn set_routes(&self, mut routes: Routes) {
        routes.names.extend(&self.early_names);
        self.sender.send_replace(Some(routes.into_services()));
    }
}

/// A generated gRPC server.
pub trait GrpcService:
    Service<Request<Body>, Response = Response<Body>, Error = Infallible, Future: Send + 'static>
    + NamedService
    + Clone
    + Send
    + Sync
    + 'static
{
}

impl<S> GrpcService for S
where
    S: Service<Request<Body>, Response = Response<Body>, Error = Infallible>,
    S: NamedService + Clone + Send + Sync + 'static,
    S::Future: Send + 'static,
{
}

impl Routes {
    /// Creates the routes of `service`. Reflection lists only the services that are added.
    pub fn new(service: impl GrpcService) -> Self {
        Self::default().add_service(service)
    }

    /// Adds another service.
    #[must_use]
    pub fn add_service<S: GrpcService>(mut self, service: S) -> Self {
        self.names.push(S::NAME);
        self.services = self.services.add_service(service);
        self
    }

    /// Adds a service whose requests pass `authorize` before any of their messages is read.
    #[must_use]
    pub fn add_restricted_service<S: GrpcService>(
        mut self,
        service: S,
        authorize: impl Interceptor + Clone + Send + Sync + 'static,
    ) -> Self {
        self.names.push(S::NAME);
        self.services = (self.services).add_service(InterceptedService::new(service, authorize));
        self
    }

    /// Passes the connections of framed sessions to `acceptor`. It has no effect on the routes
    /// of [`DeferredRoutes::set_routes`].
    #[must_use]
    pub fn accept_framed(mut self, acceptor: FramedAcceptor) -> Self {
        self.framed = Some(acceptor);
        self
    }

    /// Makes every request that these services do not match wait for further routes.
    pub fn defer_remaining_services(self) -> (Self, DeferredRoutes) {
        let (sender, receiver) = watch::channel(None::<tonic::service::Routes>);
        let forward_request = move |request: Request<AxumBody>| {
            let mut receiver = receiver.clone();
            async move {
                let routes = receiver
                    .wait_for(Option::is_some)
                    .await
                    .map(|routes| routes.clone());
                match routes {
                    Ok(Some(mut routes)) => routes.call(request).await,
                    _ => Ok(tonic::Status::unavailable("the node has stopped").into_http()),
                }
            }
        };
        let router = self.services.into_axum_router().fallback(forward_request);
        let routes = Self {
            services: router.into(),
            names: Vec::new(),
            is_deferred: true,
            framed: self.framed,
        };
        let early_names = self.names;
        (
            routes,
            DeferredRoutes {
                sender,
                early_names,
            },
        )
    }

    pub(super) fn into_services(self) -> tonic::service::Routes {
        if self.is_deferred {
            return self.services;
        }
        const INVARIANT: &str = "the build script writes valid descriptors";
        let configure_reflection = || {
            (self.names.iter())
                .fold(Builder::configure(), |builder, name| {
                    builder.with_service_name(*name)
                })
                .register_encoded_file_descriptor_set(DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
                .with_service_name(tonic_health::pb::health_server::SERVICE_NAME)
                .with_service_name(v1::server_reflection_server::SERVICE_NAME)
                .with_service_name(v1alpha::server_reflection_server::SERVICE_NAME)
        };
        let (_, health) = tonic_health::server::health_reporter();
        self.services
            .add_service(health)
            .add_service(
                configure_reflection()
                    .build_v1()
                    .expect(INVARIANT)
                    .max_decoding_message_size(MAX_REFLECTION_REQUEST_BYTES),
            )
            // Python's grpcio-reflection speaks only this version.
            .add_service(
                configure_reflection()
                    .build_v1alpha()
                    .expect(INVARIANT)
                    .max_decoding_message_size(MAX_REFLECTION_REQUEST_BYTES),
            )
    }
}
