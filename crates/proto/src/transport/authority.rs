//! A cluster's certificate authority.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use x509_parser::parse_x509_certificate;

use super::Identity;
use super::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, REPLACED_CERTIFICATE_FILE};

const AUTHORITY_DIRECTORY: &str = "authority";
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(20 * 366 * 24);

/// Certificates are backdated by this much, for machines whose clocks are behind.
const CLOCK_SKEW: Duration = Duration::from_hours(24);

/// Why a certificate could not be created.
#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("invalid key or certificate in {}", directory.display())]
    Certificate {
        directory: PathBuf,
        source: rcgen::Error,
    },
    #[error("the validity {0:?} exceeds the limit of 20 years")]
    InvalidValidity(Duration),
}

/// Issues certificates into subdirectories of one directory, each named for its [`Identity`].
pub struct CertificateAuthority {
    directory: PathBuf,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Loads the authority in `directory/authority`, creating it if it does not exist.
    pub fn open(directory: &Path) -> Result<Self, AuthorityError> {
        let files = KeyDirectory::create(directory.join(AUTHORITY_DIRECTORY))?;
        if !files.contains(CERTIFICATE_FILE) {
            let mut parameters =
                build_parameters("walbroker cluster authority", AUTHORITY_VALIDITY);
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            let certificate =
                files.check_result(parameters.self_signed(&files.load_or_create_key()?))?;
            files.write_file(CERTIFICATE_FILE, &certificate.pem())?;
        }
        let certificate = files.read_file(CERTIFICATE_FILE)?;
        let issuer =
            files.check_result(Issuer::from_ca_cert_pem(&certificate, files.load_key()?))?;
        Ok(Self {
            directory: directory.to_owned(),
            certificate,
            issuer,
        })
    }

    /// Returns whether [`Self::open`] would load an authority instead of creating one.
    pub fn has_authority(directory: &Path) -> bool {
        KeyDirectory(directory.join(AUTHORITY_DIRECTORY)).contains(CERTIFICATE_FILE)
    }

    /// Returns the identities that have a TLS directory in `directory`.
    pub fn list_identities(directory: &Path) -> Result<Vec<Identity>, AuthorityError> {
        if !directory.exists() {
            return Ok(Vec::new());
        }
        let entries: Vec<_> = fs::read_dir(directory)
            .and_then(Iterator::collect)
            .map_err(|source| AuthorityError::Io {
                path: directory.to_owned(),
                source,
            })?;
        Ok(entries
            .iter()
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .collect())
    }

    /// Returns the TLS directory of `identity`, if it has a certificate.
    pub fn find_certificate(&self, identity: Identity) -> Option<PathBuf> {
        let directory = self.directory.join(identity.to_string());
        directory
            .join(CERTIFICATE_FILE)
            .exists()
            .then_some(directory)
    }

    /// Returns whether this authority has signed the present certificate of `identity`.
    pub fn has_signed(&self, identity: Identity) -> bool {
        let files = KeyDirectory(self.directory.join(identity.to_string()));
        let verify_signature = || {
            let content = files.read_file(CERTIFICATE_FILE).ok()?;
            let certificate = decode_certificates(&content).next()?;
            let authority = decode_certificates(&self.certificate).next()?;
            let (_, certificate) = parse_x509_certificate(&certificate).ok()?;
            let (_, authority) = parse_x509_certificate(&authority).ok()?;
            (certificate.verify_signature(Some(authority.public_key()))).ok()
        };
        verify_signature().is_some()
    }

    /// Like [`Self::issue_certificate`], but with a new key. Every replaced certificate stays in
    /// the directory, so that the key which has leaked can still be revoked after a repetition.
    pub fn replace_key(
        &self,
        identity: Identity,
        validity: Duration,
    ) -> Result<PathBuf, AuthorityError> {
        let files = KeyDirectory(self.directory.join(identity.to_string()));
        let mut certificates = files.read_file(CERTIFICATE_FILE)?;
        if files.contains(REPLACED_CERTIFICATE_FILE) {
            certificates.push('\n');
            certificates += &files.read_file(REPLACED_CERTIFICATE_FILE)?;
        }
        files.write_file(REPLACED_CERTIFICATE_FILE, &certificates)?;
        self.write_certificate(identity, validity, false)
    }

    /// Creates or renews the certificate of `identity`, and returns its TLS directory. A renewal by
    /// the same authority keeps the key, so that the directory is consistent at every moment. Another
    /// authority replaces the key, which may have leaked.
    pub fn issue_certificate(
        &self,
        identity: Identity,
        validity: Duration,
    ) -> Result<PathBuf, AuthorityError> {
        self.write_certificate(identity, validity, self.has_signed(identity))
    }

    fn write_certificate(
        &self,
        identity: Identity,
        validity: Duration,
        keeps_key: bool,
    ) -> Result<PathBuf, AuthorityError> {
        if validity > AUTHORITY_VALIDITY {
            return Err(AuthorityError::InvalidValidity(validity));
        }
        let files = KeyDirectory::create(self.directory.join(identity.to_string()))?;
        let mut parameters = build_parameters(&identity.to_string(), validity);
        let shared_name =
            matches!(identity, Identity::Gateway(_)).then_some(super::GATEWAY_DNS_NAME);
        for name in std::iter::once(&*identity.to_dns_name()).chain(shared_name) {
            let name = files.check_result(name.try_into())?;
            parameters
                .subject_alt_names
                .push(rcgen::SanType::DnsName(name));
        }
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ClientAuth,
            ExtendedKeyUsagePurpose::ServerAuth,
        ];
        let key = if keeps_key {
            files.load_or_create_key()?
        } else {
            files.create_key()?
        };
        let certificate = files.check_result(parameters.signed_by(&key, &self.issuer))?;
        // During a rotation, the file lists a second authority.
        if !files.contains(AUTHORITY_FILE) || !self.is_listed_in(&files.read_file(AUTHORITY_FILE)?)
        {
            files.write_file(AUTHORITY_FILE, &self.certificate)?;
        }
        files.write_file(CERTIFICATE_FILE, &certificate.pem())?;
        Ok(files.0)
    }

    fn is_listed_in(&self, pem: &str) -> bool {
        let own_certificate = decode_certificates(&self.certificate).next();
        own_certificate.is_some_and(|own| decode_certificates(pem).any(|listed| listed == own))
    }
}

/// Uses the parser of the processes, which accepts any line ending and line length.
fn decode_certificates(pem: &str) -> impl Iterator<Item = CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok)
}

fn build_parameters(common_name: &str, validity: Duration) -> CertificateParams {
    let (mut parameters, now) = (CertificateParams::default(), SystemTime::now());
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters.not_before = (now - CLOCK_SKEW).into();
    parameters.not_after = (now + validity).into();
    parameters
}

/// A directory with mode 0700 that holds one private key. Its files have mode 0600.
struct KeyDirectory(PathBuf);

impl KeyDirectory {
    fn create(path: PathBuf) -> Result<Self, AuthorityError> {
        match DirBuilder::new().recursive(true).mode(0o700).create(&path) {
            Ok(()) => Ok(Self(path)),
            Err(source) => Err(AuthorityError::Io { path, source }),
        }
    }

    fn contains(&self, name: &str) -> bool {
        self.0.join(name).exists()
    }

    fn load_key(&self) -> Result<KeyPair, AuthorityError> {
        self.check_result(KeyPair::from_pem(&self.read_file(KEY_FILE)?))
    }

    fn load_or_create_key(&self) -> Result<KeyPair, AuthorityError> {
        match self.contains(KEY_FILE) {
            true => self.load_key(),
            false => self.create_key(),
        }
    }

    fn create_key(&self) -> Result<KeyPair, AuthorityError> {
        // As strong as the key exchange. With the default of P-384, signatures dominate a handshake.
        let key = self.check_result(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256))?;
        self.write_file(KEY_FILE, &key.serialize_pem())?;
        Ok(key)
    }

    fn read_file(&self, name: &str) -> Result<String, AuthorityError> {
        let path = self.0.join(name);
        fs::read_to_string(&path)
            .map(super::remove_byte_order_marks)
            .map_err(|source| AuthorityError::Io { path, source })
    }

    fn write_file(&self, name: &str, content: &str) -> Result<(), AuthorityError> {
        let path = self.0.join(name);
        let replace_atomically = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
            file.write_all(content.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(&self.0)?.sync_all()
        };
        replace_atomically().map_err(|source| AuthorityError::Io { path, source })
    }

    fn check_result<T>(&self, result: Result<T, rcgen::Error>) -> Result<T, AuthorityError> {
        result.map_err(|source| AuthorityError::Certificate {
            directory: self.0.clone(),
            source,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renewal_keeps_the_second_authority_and_the_key_with_any_line_ending() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = (directories.each_ref())
            .map(|directory| CertificateAuthority::open(directory.path()).unwrap());
        let renew_certificate = || {
            let result = new.issue_certificate(Identity::Admin, Duration::from_hours(1));
            KeyDirectory(result.unwrap())
        };
        let files = renew_certificate();
        let key = files.read_file(KEY_FILE).unwrap();
        for end in ["\r\n", "\r"] {
            let authorities = (old.certificate.clone() + &new.certificate).replace('\n', end);
            files.write_file(AUTHORITY_FILE, &authorities).unwrap();
            let certificate = files.read_file(CERTIFICATE_FILE).unwrap();
            (files.write_file(CERTIFICATE_FILE, &certificate.replace('\n', end))).unwrap();
            renew_certificate();
            assert_eq!(files.read_file(AUTHORITY_FILE).unwrap(), authorities);
            assert!(files.read_file(KEY_FILE).unwrap() == key, "{end:?}");
        }
    }
}
