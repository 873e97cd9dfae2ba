//! The server side of the `ObjectVerification` service.

use std::sync::atomic::Ordering::Relaxed;

use tonic::{Request, Response, Status};
use walbroker_core::store_verification::ObjectDigest;
use walbroker_proto::Identity;
use walbroker_proto::v1::object_verification_server::ObjectVerification;
use walbroker_proto::v1::{VerifyObjectRequest, VerifyObjectResponse};
use walbroker_remote_store::{ObjectReference, get_store_task_runtime};

use super::ObjectVerifier;

const MAX_KEY_BYTES: usize = 256;

#[tonic::async_trait]
impl ObjectVerification for ObjectVerifier {
    async fn verify_object(
        &self,
        request: Request<VerifyObjectRequest>,
    ) -> Result<Response<VerifyObjectResponse>, Status> {
        let identity = self.transport.get_identity(&request)?;
        if !matches!(
            identity,
            Identity::Unrestricted | Identity::LogNode(_) | Identity::PageServer(_)
        ) {
            return Err(Status::permission_denied(format!(
                "{identity} is neither a log node nor a page server"
            )));
        }
        let request = request.into_inner();
        let cluster = self.catalog.get_catalog().get_cluster_id();
        if request.cluster.parse() != Ok(cluster) {
            return Err(Status::failed_precondition(format!(
                "this log node belongs to cluster {cluster}"
            )));
        }
        if !(1..=MAX_KEY_BYTES).contains(&request.key.len()) {
            return Err(Status::invalid_argument(format!(
                "key must have 1 to {MAX_KEY_BYTES} bytes"
            )));
        }
        // Nodes that are about to refuse an outdated copy must not make it trusted.
        if !self.is_trusted() && !self.has_checked_history.load(Relaxed) {
            return Err(Status::unavailable(
                "this log node has not yet checked its new store",
            ));
        }
        let object = ObjectReference {
            key: request.key.clone(),
            digest: ObjectDigest {
                byte_count: request.byte_count,
                checksum: request.checksum,
            },
        };
        let store = self.catalog.get_store().clone();
        let is_trusted = self.is_trusted() && !store.get_suspension().is_active();
        // The caller cancels after another verifier's answer, and a cancelled GET closes its connection.
        let lookup = get_store_task_runtime().spawn({
            let (store, object) = (store.clone(), object.clone());
            async move {
                store
                    .has_matching_object(&object, request.first_block)
                    .await
            }
        });
        let result = lookup
            .await
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let mut has_object = result.map_err(|error| Status::unavailable(error.to_string()))?;
        // A retired store misses every new object of the cluster, which says nothing about the caller's.
        if !has_object && let Err(error) = store.check_identity().await {
            store.get_suspension().request_check();
            return Err(Status::unavailable(error.to_string()));
        }
        // This read can be long, so it ends with the call.
        if has_object && request.precedes_discard {
            let result = store.read_digest(&object.key, request.byte_count).await;
            let digest = result.map_err(|error| Status::unavailable(error.to_string()))?;
            // `object.digest` may cover only a suffix, and a damaged segment has no checksum.
            has_object = digest.checksum != 0;
        }
        Ok(Response::new(VerifyObjectResponse {
            has_object,
            is_trusted,
            has_empty_disk: self.has_empty_disk.load(Relaxed),
        }))
    }
}
