//! The framing of every structured object: magic, format version, body, checksum.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::StoreError;

/// One kind of object at one format version.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Envelope {
    pub(crate) magic: [u8; 4],
    pub(crate) version: u32,
}

impl Envelope {
    /// Returns the bytes before the body.
    pub(crate) fn encode_prefix(self) -> Vec<u8> {
        [self.magic, self.version.to_le_bytes()].concat()
    }

    pub(crate) fn encode_value(self, value: &impl Serialize) -> Bytes {
        let mut encoded = Vec::new();
        self.append_value(value, &mut encoded);
        encoded.into()
    }

    pub(crate) fn append_value(self, value: &impl Serialize, output: &mut Vec<u8>) {
        self.append_body(output, |output| {
            postcard::to_io(value, output).expect("stored types are serializable");
        });
    }

    /// Frames the bytes that `encode_body` appends.
    pub(crate) fn append_body(self, output: &mut Vec<u8>, encode_body: impl FnOnce(&mut Vec<u8>)) {
        let start = output.len();
        output.extend(self.encode_prefix());
        encode_body(output);
        output.extend(xxh3_64(&output[start..]).to_le_bytes());
    }

    /// Decodes `encoded`. Errors name `key`.
    pub(crate) fn decode_value<'a, T: Deserialize<'a>>(
        self,
        key: &str,
        encoded: &'a [u8],
    ) -> Result<T, StoreError> {
        Ok(self.decode_prefix(key, encoded)?.0)
    }

    /// Decodes the start of the body, and also returns the remaining bytes.
    pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(
        self,
        key: &str,
        encoded: &'a [u8],
    ) -> Result<(T, &'a [u8]), StoreError> {
        let (_, body) = self.verify_body(key, encoded, self.version)?;
        postcard::take_from_bytes(body).map_err(|error| StoreError::from_corruption(key, error))
    }

    /// Returns the version and the body of an object of any version from `min_version` to this one.
    pub(crate) fn verify_body<'a>(
        self,
        key: &str,
        encoded: &'a [u8],
        min_version: u32,
    ) -> Result<(u32, &'a [u8]), StoreError> {
        let (content, _) = encoded
            .split_last_chunk()
            .filter(|(content, checksum)| xxh3_64(content) == u64::from_le_bytes(**checksum))
            .ok_or_else(|| StoreError::from_corruption(key, "checksum mismatch"))?;
        let (version, body) = content
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| StoreError::from_corruption(key, "wrong magic number"))?;
        let version = u32::from_le_bytes(*version);
        if !(min_version..=self.version).contains(&version) {
            return Err(StoreError::UnsupportedVersion {
                key: key.to_owned(),
                version,
                supported: self.version,
            });
        }
        Ok((version, body))
    }
}
