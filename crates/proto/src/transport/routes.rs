//! The gRPC services of one server.

use std::convert::Infallible;

use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::{Request, Response};
use tonic::server::NamedService;
use tonic_reflection::pb::{v1, v1alpha};
use tonic_reflection::server::Builder;

const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Some walbroker services, with health checks and reflection.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    services: tonic::service::Routes,
    names: Vec<&'static str>,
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

    pub(super) fn into_services(self) -> tonic::service::Routes {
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
            .add_service(configure_reflection().build_v1().expect(INVARIANT))
            // Python's grpcio-reflection speaks only this version.
            .add_service(configure_reflection().build_v1alpha().expect(INVARIANT))
    }
}
