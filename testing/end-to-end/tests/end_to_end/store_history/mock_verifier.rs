//! Lets an empty disk register on a store that no real log node confirms.

use tonic::{Request, Response, Status};
use walbroker_proto::v1::object_verification_server::{
    ObjectVerification, ObjectVerificationServer,
};
use walbroker_proto::v1::{VerifyObjectRequest, VerifyObjectResponse};
use walbroker_proto::{Routes, Transport};

use super::*;

/// Confirms every object, as a second empty disk on the same store would.
struct MockVerifier;

#[tonic::async_trait]
impl ObjectVerification for MockVerifier {
    async fn verify_object(
        &self,
        _: Request<VerifyObjectRequest>,
    ) -> Result<Response<VerifyObjectResponse>, Status> {
        Ok(Response::new(VerifyObjectResponse {
            has_empty_disk: false,
            has_object: true,
            is_trusted: true,
        }))
    }
}

/// Starts `name` while all other log nodes are stopped.
pub(super) async fn start_with_mock_verifier(cluster: &mut TestCluster, name: NodeName) {
    let peer = LOG_NODES.into_iter().find(|&peer| peer != name).unwrap();
    let transport = Transport::default();
    let listener = transport
        .bind_listener(cluster.get_node(peer).address)
        .await
        .unwrap();
    let routes = Routes::new(ObjectVerificationServer::new(MockVerifier));
    tokio::select! {
        result = cluster.start_node(name) => result.unwrap(),
        _ = transport.serve_routes(listener, routes, std::future::pending()) => panic!("the mock verifier has stopped"),
    }
}
