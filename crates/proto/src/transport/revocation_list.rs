//! The keys that a process refuses, although an authority has certified them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fmt, fs, io};

use parking_lot::{Mutex, RwLock};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

use super::credentials::{CERTIFICATE_FILE, REPLACED_CERTIFICATE_FILE};
use super::{Identity, TransportError, remove_byte_order_marks};

/// The optional file of a TLS directory that lists revoked keys.
pub const REVOCATION_FILE: &str = "revoked.txt";

/// Keeps the whole list within one message of 4 MiB.
pub(super) const MAX_KEY_COUNT: usize = 100_000;

const HASH_DIGIT_COUNT: usize = 64;

/// The SHA-256 hash of a public key. A renewed certificate has the key of the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(pub(super) [u8; 32]);

impl KeyHash {
    /// Returns the key and the identity of the first certificate in the PEM file or TLS directory `path`.
    pub fn read_certificate(path: &Path) -> Result<(Self, Identity), TransportError> {
        if path.is_dir() {
            return Self::read_certificate(&path.join(CERTIFICATE_FILE));
        }
        Ok(Self::read_certificates(path)?[0])
    }

    /// Like [`Self::read_certificate`], for every certificate that names an identity, so not for the
    /// authorities of a chain. For a directory, that includes the replaced ones. The result is never empty.
    pub fn read_certificates(path: &Path) -> Result<Vec<(Self, Identity)>, TransportError> {
        if path.is_dir() {
            let mut keys = Self::read_certificates(&path.join(CERTIFICATE_FILE))?;
            let replaced_path = path.join(REPLACED_CERTIFICATE_FILE);
            if replaced_path.exists() {
                keys.extend(Self::read_certificates(&replaced_path)?);
            }
            return Ok(keys);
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

    /// Inverts the `Display` implementation.
    pub fn parse_hex(text: &str) -> Option<Self> {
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
    /// Why the last reload of the TLS directory's file has failed.
    pub(super) file_error: Mutex<Option<String>>,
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
    /// An invalid line is an error, but does not keep the other lines from applying.
    pub(super) fn load_file(&self, path: &Path) -> Result<(), TransportError> {
        let text = match read_text(path) {
            Err(TransportError::ReadFile { source, .. })
                if source.kind() == io::ErrorKind::NotFound =>
            {
                return Ok(());
            }
            result => result?,
        };
        let (mut keys, mut invalid_line_number) = (Vec::new(), None);
        let lines = text.lines().flat_map(|line| line.split('\r'));
        for (line, line_number) in lines.zip(1..) {
            let (entry, comment) = line.split_once('#').unwrap_or((line, ""));
            let key = KeyHash::parse_hex(entry.trim());
            keys.extend(key);
            if (key.is_none() && !entry.trim().is_empty()) || has_joined_hash(comment) {
                invalid_line_number.get_or_insert(line_number);
            }
        }
        self.add_keys(&keys)?;
        invalid_line_number.map_or(Ok(()), |line_number| {
            let path = path.to_owned();
            Err(TransportError::InvalidRevocation { path, line_number })
        })
    }
}

/// A line that is appended to a file without a final newline continues the last word of a comment.
fn has_joined_hash(comment: &str) -> bool {
    let mut words = comment.split(|character: char| character == '#' || character.is_whitespace());
    words.any(|word| {
        let digits = word.bytes().rev().take_while(u8::is_ascii_hexdigit);
        word.len() > HASH_DIGIT_COUNT && digits.count() >= HASH_DIGIT_COUNT
    })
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

    /// Returns the keys that a file with `text` revokes, and its error.
    fn load_text(text: String) -> (Vec<KeyHash>, Option<String>) {
        let (directory, list) = (tempfile::tempdir().unwrap(), RevocationList::default());
        let path = directory.path().join("list");
        list.load_file(&path).unwrap();
        fs::write(&path, text).unwrap();
        let error = list.load_file(&path).err();
        (list.list_keys(), error.map(|error| error.to_string()))
    }

    #[test]
    fn file_may_have_comments_and_any_line_ending() {
        let [first, disabled, last] = [0xab, 0xbc, 0xcd].map(|byte| KeyHash([byte; 32]));
        let hex = first.to_string().to_uppercase();
        for end in ["\n", "\r\n", "\r"] {
            let text =
                format!("\u{feff}# leaked{end}{end} {hex} # writer-7{end}#{disabled}{end}{last}");
            assert_eq!(load_text(text), (vec![first, last], None), "{end:?}");
        }
    }

    #[test]
    fn invalid_or_joined_line_is_an_error_and_the_other_lines_apply() {
        let [first, joined, last] = [0xab, 0xbc, 0xcd].map(|byte| KeyHash([byte; 32]));
        for line in [
            "writer-7".to_owned(),
            format!("{first} # writer-8{joined} # writer-7"),
            format!("# revoked.txt.{joined}"),
        ] {
            let (keys, error) = load_text(format!("{first}\r\n{line}\r\n{last}\r\n"));
            assert_eq!(keys, [first, last], "{line}");
            assert!(error.unwrap().contains("line 2 "), "{line}");
        }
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
