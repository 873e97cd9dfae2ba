//! The keys that a process refuses, although an authority has certified them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fmt, fs, io};

use parking_lot::RwLock;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

use super::credentials::CERTIFICATE_FILE;
use super::{Identity, TransportError, remove_byte_order_marks};

/// The optional file of a TLS directory that lists revoked keys.
pub const REVOCATION_FILE: &str = "revoked.txt";

/// Keeps the whole list within one message of 4 MiB.
pub(super) const MAX_KEY_COUNT: usize = 100_000;

/// The SHA-256 hash of a public key. A renewed certificate has the key of the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(pub(super) [u8; 32]);

impl KeyHash {
    /// Returns the key and the identity of the first certificate in the PEM file or TLS directory `path`.
    pub fn read_certificate(path: &Path) -> Result<(Self, Identity), TransportError> {
        Ok(Self::read_certificates(path)?[0])
    }

    /// Like [`Self::read_certificate`], for every certificate that names an identity, so not for the
    /// authorities of a chain. The result is never empty.
    pub fn read_certificates(path: &Path) -> Result<Vec<(Self, Identity)>, TransportError> {
        if path.is_dir() {
            return Self::read_certificates(&path.join(CERTIFICATE_FILE));
        }
        let text = read_text(path)?;
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        let keys =
            Vec::from_iter(certificates.iter().flatten().filter_map(|der| {
                Self::from_certificate(der).zip(Identity::from_certificate(der))
            }));
        if keys.is_empty() {
            return Err(TransportError::NoIdentity(path.to_owned()));
        }
        Ok(keys)
    }

    pub(super) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let key = certificate.subject_public_key_info();
        let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &key);
        hash.as_ref().try_into().ok().map(Self)
    }

    fn parse_hex(text: &str) -> Option<Self> {
        let bytes = hex::decode(text).ok()?;
        bytes.try_into().ok().map(Self)
    }
}

impl fmt::Display for KeyHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A set that only grows.
#[derive(Debug, Default)]
pub(super) struct RevocationList {
    keys: RwLock<BTreeSet<KeyHash>>,
    /// Lets a connection notice a change without a lock.
    key_count: AtomicUsize,
}

impl RevocationList {
    pub(super) fn get_key_count(&self) -> usize {
        self.key_count.load(Relaxed)
    }

    pub(super) fn contains(&self, key: &KeyHash) -> bool {
        self.keys.read().contains(key)
    }

    pub(super) fn list_keys(&self) -> Vec<KeyHash> {
        self.keys.read().iter().copied().collect()
    }

    pub(super) fn compute_digest(&self) -> [u8; 32] {
        let combine = |digest: [u8; 32], key: &KeyHash| {
            std::array::from_fn(|index| digest[index] ^ key.0[index])
        };
        self.keys.read().iter().fold([0; 32], combine)
    }

    /// Adds all of `new_keys` or none.
    pub(super) fn add_keys(&self, new_keys: &[KeyHash]) -> Result<(), TransportError> {
        let mut keys = self.keys.write();
        let added_keys = BTreeSet::from_iter(new_keys.iter().filter(|key| !keys.contains(key)));
        if keys.len() + added_keys.len() > MAX_KEY_COUNT {
            return Err(TransportError::TooManyRevocations);
        }
        keys.extend(added_keys);
        self.key_count.store(keys.len(), Relaxed);
        Ok(())
    }

    /// Adds the keys of the file `path`, if it exists: one on each line, with comments after `#`.
    pub(super) fn load_file(&self, path: &Path) -> Result<(), TransportError> {
        let text = match read_text(path) {
            Err(TransportError::ReadFile { source, .. })
                if source.kind() == io::ErrorKind::NotFound =>
            {
                return Ok(());
            }
            result => result?,
        };
        let lines = text.lines().zip(1..).filter_map(|(line, line_number)| {
            let text = line.split('#').next()?.trim();
            (!text.is_empty()).then_some((text, line_number))
        });
        let keys = lines.map(|(text, line_number)| {
            KeyHash::parse_hex(text).ok_or_else(|| TransportError::InvalidRevocation {
                path: path.to_owned(),
                line_number,
            })
        });
        self.add_keys(&keys.collect::<Result<Vec<_>, _>>()?)
    }
}

fn read_text(path: &Path) -> Result<String, TransportError> {
    let bytes = fs::read(path).map_err(|source| TransportError::ReadFile {
        path: path.to_owned(),
        source,
    })?;
    Ok(remove_byte_order_marks(String::from_utf8_lossy(&bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_may_have_comments_and_any_line_ending_but_no_other_text() {
        let (directory, key) = (tempfile::tempdir().unwrap(), KeyHash([0xab; 32]));
        let (path, list) = (directory.path().join("list"), RevocationList::default());
        list.load_file(&path).unwrap();
        fs::write(&path, format!("{key}\nwriter-7\n")).unwrap();
        let error = list.load_file(&path).unwrap_err().to_string();
        assert!(error.contains("line 2"), "{error}");
        assert_eq!(list.get_key_count(), 0);
        let hex = key.to_string().to_uppercase();
        fs::write(&path, format!("\u{feff}# leaked\r\n\r\n {hex} # writer-7")).unwrap();
        list.load_file(&path).unwrap();
        assert_eq!(list.list_keys(), [key]);
    }

    #[test]
    fn keys_beyond_the_limit_are_refused_together() {
        let create_key = |index: usize| {
            let mut key = KeyHash::default();
            key.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
            key
        };
        let keys = Vec::from_iter((0..=MAX_KEY_COUNT).map(create_key));
        let list = RevocationList::default();
        assert!(list.add_keys(&keys).is_err() && list.get_key_count() == 0);
        for _ in 0..2 {
            list.add_keys(&keys[1..]).unwrap();
        }
    }
}
