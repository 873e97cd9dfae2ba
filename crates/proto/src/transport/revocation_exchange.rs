//! Passes revoked keys between processes, and keeps them on a log node's disk.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use super::revocation_list::{REVOCATION_FILE, RevocationList};
use super::{Identity, KeyHash, Transport, TransportError, format_error_chain};
use crate::v1::RevokedKeys;
use crate::v1::revocations_client::RevocationsClient;
use crate::v1::revocations_server::Revocations;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

impl Transport {
    /// Refuses `keys` from now on, also on open connections.
    pub fn revoke_keys(&self, keys: &[KeyHash]) -> Result<(), TransportError> {
        self.revocations.add_keys(keys)
    }

    /// Returns the number of keys that this process refuses.
    pub fn get_revoked_key_count(&self) -> usize {
        self.revocations.get_key_count()
    }

    /// Returns the keys that this process refuses.
    pub fn list_revoked_keys(&self) -> Vec<KeyHash> {
        self.revocations.list_keys()
    }

    /// Returns a value that is equal for two processes if they refuse the same keys.
    pub fn compute_revocation_digest(&self) -> Bytes {
        Bytes::from_owner(self.revocations.compute_digest())
    }

    /// Returns why a part of the TLS directory's list does not apply, while this process serves.
    pub fn find_revocation_file_error(&self) -> Option<String> {
        self.revocations.file_error.lock().clone()
    }

    /// Loads the keys that an earlier process has saved in `directory`, and saves further ones there.
    pub fn keep_revocations_in(&self, directory: &Path) {
        let path = directory.join(REVOCATION_FILE);
        // The other nodes replace a damaged file.
        if let Err(error) = self.revocations.load_file(&path) {
            tracing::warn!(
                error = format_error_chain(&error),
                "ignoring a part of the saved revocations"
            );
        }
        *self.saved_revocations.lock() = Some((path, self.get_revoked_key_count()));
    }

    /// Gives this process and the node behind `channel` each other's revoked keys.
    pub async fn exchange_revocations(&self, channel: Channel) -> Result<(), Status> {
        let mut client = RevocationsClient::new(channel);
        for has_keys in [false, true] {
            let request = build_message(&self.revocations, has_keys);
            let response = client.exchange_revocations(request).await?.into_inner();
            self.accept_keys(&response).await?;
            if response.digest == self.revocations.compute_digest()[..] {
                break;
            }
        }
        Ok(())
    }

    /// Follows the TLS directory's list. It never returns.
    pub(super) async fn reload_revocations(&self) {
        let Some(credentials) = &self.credentials else {
            return std::future::pending().await;
        };
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let path = credentials.get_revocation_path();
            let result = self.revocations.load_file(&path);
            let error = result.err().map(|error| format_error_chain(&error));
            let mut last_error = self.revocations.file_error.lock();
            if error.is_some() && error != *last_error {
                tracing::error!(error, "cannot reload the revoked keys");
            }
            *last_error = error;
        }
    }

    pub(super) fn authorize_revocation(&self, request: Request<()>) -> Result<Request<()>, Status> {
        match self.get_identity(&request)? {
            Identity::Admin
            | Identity::Broker
            | Identity::LogNode(_)
            | Identity::PageServer(_)
            | Identity::Gateway(_) => Ok(request),
            identity => Err(Status::permission_denied(format!(
                "only the certificate of an administrator or a node revokes keys, but the caller is {identity}"
            ))),
        }
    }

    async fn accept_keys(&self, message: &RevokedKeys) -> Result<(), Status> {
        let keys = message
            .keys
            .iter()
            .map(|key| key[..].try_into().map(KeyHash));
        let keys = (keys.collect::<Result<Vec<_>, _>>())
            .map_err(|_| Status::invalid_argument("each of keys must have 32 bytes"))?;
        self.revoke_and_save_keys(&keys).await
    }

    /// Like [`Self::revoke_keys`], but a log node also has them on its disk afterwards.
    pub async fn revoke_and_save_keys(&self, keys: &[KeyHash]) -> Result<(), Status> {
        (self.revoke_keys(keys)).map_err(|error| Status::resource_exhausted(error.to_string()))?;
        if keys.is_empty() {
            return Ok(());
        }
        let transport = self.clone();
        let saving = tokio::task::spawn_blocking(move || transport.save_revocations()).await;
        (saving.map_err(std::io::Error::from).flatten())
            .map_err(|error| Status::unavailable(format!("cannot save the revoked keys: {error}")))
    }

    fn save_revocations(&self) -> std::io::Result<()> {
        let mut saved = self.saved_revocations.lock();
        let keys = self.revocations.list_keys();
        let Some((path, key_count)) = saved.as_mut().filter(|saved| saved.1 < keys.len()) else {
            return Ok(());
        };
        let directory = path.parent().expect("the path names a file");
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        let text = String::from_iter(keys.iter().map(|key| format!("{key}\n")));
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()?;
        *key_count = keys.len();
        Ok(())
    }
}

/// The file of a log node, and the number of keys in it.
pub(super) type SavedRevocations = Option<(PathBuf, usize)>;

fn build_message(revocations: &RevocationList, has_keys: bool) -> RevokedKeys {
    let keys = has_keys
        .then(|| revocations.list_keys())
        .into_iter()
        .flatten();
    RevokedKeys {
        keys: keys.map(|key| Bytes::from_owner(key.0)).collect(),
        digest: Bytes::from_owner(revocations.compute_digest()),
    }
}

#[tonic::async_trait]
impl Revocations for Transport {
    async fn exchange_revocations(
        &self,
        request: Request<RevokedKeys>,
    ) -> Result<Response<RevokedKeys>, Status> {
        self.accept_keys(request.get_ref()).await?;
        let differs = request.get_ref().digest != self.revocations.compute_digest()[..];
        Ok(Response::new(build_message(&self.revocations, differs)))
    }
}
