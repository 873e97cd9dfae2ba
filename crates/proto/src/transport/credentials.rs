//! The files of a TLS directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

use super::socket_configs::SocketConfigs;
use super::verifier::NodeVerifier;
use super::{Identity, REVOCATION_FILE, TransportError};

pub(super) const AUTHORITY_FILE: &str = "ca.pem";
pub(super) const CERTIFICATE_FILE: &str = "cert.pem";
pub(super) const KEY_FILE: &str = "key.pem";
pub(super) const REPLACED_CERTIFICATE_FILE: &str = "replaced-cert.pem";

/// A handshake accepts a certificate throughout its last second.
#[cfg(feature = "server")]
const EXPIRY_ROUNDING: std::time::Duration = std::time::Duration::from_secs(1);

/// The contents of the certificate, authority and key files.
type TlsFiles = [Vec<u8>; 3];

/// Has no `Debug` implementation, because it holds a private key.
pub(super) struct Credentials {
    pub(super) identity: Identity,
    /// When the certificate's last path to an authority, including that authority, expires.
    #[cfg(feature = "server")]
    pub(super) expiry_unix_seconds: Option<i64>,
    pub(super) socket_configs: SocketConfigs,
    chain: Vec<CertificateDer<'static>>,
    authority: Vec<u8>,
    directory: PathBuf,
    files: TlsFiles,
    /// The last usable files that have replaced these.
    replacement: Mutex<Option<Arc<Self>>>,
}

impl Credentials {
    pub(super) fn load(directory: &Path) -> Result<Self, TransportError> {
        Self::parse(directory, read_files(directory)?)
    }

    /// Returns the credentials for a new connection, so that no process needs a restart for a
    /// rotation. Files that are unusable, as while they are copied, or of another identity are ignored.
    pub(super) fn reload_files(self: &Arc<Self>) -> Arc<Self> {
        let mut replacement = self.replacement.lock();
        if let Ok(files) = read_files(&self.directory)
            && files != replacement.as_ref().unwrap_or(self).files
            && let Ok(credentials) = Self::parse(&self.directory, files)
            && credentials.identity == self.identity
            && (credentials.verify_certificate().is_ok()
                || (replacement.as_ref().unwrap_or(self).verify_certificate()).is_err())
        {
            *replacement = Some(Arc::new(credentials));
        }
        replacement.as_ref().unwrap_or(self).clone()
    }

    fn parse(directory: &Path, files: TlsFiles) -> Result<Self, TransportError> {
        let [certificate, authority, key] = files.clone();
        let identity = CertificateDer::from_pem_slice(&certificate)
            .ok()
            .and_then(|certificate| Identity::from_certificate(&certificate))
            .ok_or_else(|| TransportError::NoIdentity(directory.join(CERTIFICATE_FILE)))?;
        let chain = Vec::from_iter(CertificateDer::pem_slice_iter(&certificate).flatten());
        let build_error = |source| TransportError::InvalidCredentials {
            directory: directory.to_owned(),
            source,
        };
        Ok(Self {
            socket_configs: SocketConfigs::new(&authority, &chain, &key).map_err(build_error)?,
            identity,
            #[cfg(feature = "server")]
            expiry_unix_seconds: find_expiry(&chain, &authority, true),
            chain,
            authority,
            directory: directory.to_owned(),
            files,
            replacement: Mutex::default(),
        })
    }

    pub(super) fn get_revocation_path(&self) -> PathBuf {
        self.directory.join(REVOCATION_FILE)
    }

    /// Returns when a connection between this server and a client with `chain` must end.
    #[cfg(feature = "server")]
    pub(super) fn find_expiry_time(
        &self,
        chain: &[CertificateDer<'_>],
    ) -> Option<std::time::SystemTime> {
        let expiries = [
            find_expiry(chain, &self.authority, false),
            self.expiry_unix_seconds,
        ];
        let seconds = expiries.into_iter().flatten().min()?.try_into().ok()?;
        Some(std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds) + EXPIRY_ROUNDING)
    }

    /// A build without listeners parses no validity period.
    #[cfg(not(feature = "server"))]
    pub(super) fn find_expiry_time(
        &self,
        _: &[CertificateDer<'_>],
    ) -> Option<std::time::SystemTime> {
        None
    }

    /// Verifies this process's certificate as a client would, which covers its validity period.
    pub(super) fn verify_certificate(&self) -> Result<(), rustls::Error> {
        let verifier =
            NodeVerifier::new(&self.authority).expect("`load` has validated the authority");
        verifier.verify_chain(&self.chain, self.identity)
    }

    /// With `accepts_any_node`, the server may be any log node or page server.
    pub(super) fn build_grpc_config(&self, accepts_any_node: bool) -> ClientConfig {
        let mut config = ClientConfig::clone(&self.socket_configs.client);
        config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed connection would not verify that the certificates are still valid.
        config.resumption = Resumption::disabled();
        if accepts_any_node {
            let verifier =
                NodeVerifier::new(&self.authority).expect("`load` has validated the authority");
            config
                .dangerous()
                .set_certificate_verifier(Arc::new(verifier));
        }
        config
    }
}

/// Removes the mark that some editors put at the start of a file, also from concatenated files.
pub fn remove_byte_order_marks(text: impl AsRef<str>) -> String {
    text.as_ref().replace('\u{feff}', "")
}

fn read_files(directory: &Path) -> Result<TlsFiles, TransportError> {
    let read_file = |name| {
        let path = directory.join(name);
        let bytes = fs::read(&path).map_err(|source| TransportError::ReadFile { path, source });
        bytes.map(|bytes| remove_byte_order_marks(String::from_utf8_lossy(&bytes)).into_bytes())
    };
    Ok([
        read_file(CERTIFICATE_FILE)?,
        read_file(AUTHORITY_FILE)?,
        read_file(KEY_FILE)?,
    ])
}

/// Returns the last second in which `chain` has a path to a certificate of `authority_pem`. Certificates
/// outside that path have no effect. A handshake ignores an authority's expiry, unless `counts_authority`.
#[cfg(feature = "server")]
fn find_expiry(
    chain: &[CertificateDer<'_>],
    authority_pem: &[u8],
    counts_authority: bool,
) -> Option<i64> {
    use rustls_pki_types::UnixTime;
    use webpki::{ALL_VERIFICATION_ALGS, EndEntityCert, KeyUsage, anchor_from_trusted_cert};

    let get_expiry = |certificate: &CertificateDer<'_>| {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        Some(parsed.validity().not_after.timestamp())
    };
    let get_authority_expiry = |authority| counts_authority.then(|| get_expiry(authority))?;
    let (leaf, intermediates) = chain.split_first()?;
    let (leaf_expiry, leaf) = (get_expiry(leaf)?, EndEntityCert::try_from(leaf).ok()?);
    let authorities = Vec::from_iter(CertificateDer::pem_slice_iter(authority_pem).flatten());
    let has_path_after = |&expiry: &i64| {
        // At a time in the past, a certificate of the path may not have been valid yet.
        let seconds = (expiry + 1).max(UnixTime::now().as_secs() as i64);
        let time = UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds as u64));
        let anchors = (authorities.iter())
            .filter(|&authority| get_authority_expiry(authority).is_none_or(|end| end >= seconds))
            .filter_map(|authority| anchor_from_trusted_cert(authority).ok());
        let (algorithms, anchors) = (ALL_VERIFICATION_ALGS, Vec::from_iter(anchors));
        [KeyUsage::client_auth(), KeyUsage::server_auth()]
            .into_iter()
            .any(|usage| {
                leaf.verify_for_usage(algorithms, &anchors, intermediates, time, usage, None, None)
                    .is_ok()
            })
    };
    let expiries = (intermediates.iter().filter_map(get_expiry))
        .chain(authorities.iter().filter_map(get_authority_expiry));
    let mut expiries = Vec::from_iter(expiries.filter(|&expiry| expiry < leaf_expiry));
    expiries.sort_unstable();
    let index = expiries.partition_point(has_path_after);
    Some(*expiries.get(index).unwrap_or(&leaf_expiry))
}

#[cfg(all(test, feature = "server"))]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd,
    };

    use super::*;

    #[test]
    fn reload_ignores_a_certificate_until_its_authority_is_listed() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, foreign] = directories.each_ref().map(|directory| {
            let authority = crate::CertificateAuthority::open(directory.path()).unwrap();
            (authority.issue_certificate(Identity::Admin, std::time::Duration::from_hours(1)))
                .unwrap()
        });
        let credentials = Arc::new(Credentials::load(&own).unwrap());
        for name in [CERTIFICATE_FILE, KEY_FILE, AUTHORITY_FILE] {
            fs::copy(foreign.join(name), own.join(name)).unwrap();
            let is_replaced = credentials.reload_files().chain != credentials.chain;
            assert_eq!(is_replaced, name == AUTHORITY_FILE, "{name}");
        }
    }

    #[test]
    fn only_the_longest_lasting_trust_path_decides_the_expiry() {
        let build_parameters = |name: &str, year| {
            let mut parameters = CertificateParams::default();
            parameters.distinguished_name.push(DnType::CommonName, name);
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            parameters.not_after = date_time_ymd(year, 1, 1);
            parameters
        };
        let generate_key = || KeyPair::generate().unwrap();
        let [old_root, new_root] = [("old", 2600), ("new", 2500)].map(|(name, year)| {
            CertifiedIssuer::self_signed(build_parameters(name, year), generate_key()).unwrap()
        });
        let parameters = build_parameters("intermediate", 2400);
        let issuer = CertifiedIssuer::signed_by(parameters, generate_key(), &new_root).unwrap();
        let leaf = CertificateParams::default().signed_by(&generate_key(), &issuer);
        let leaf: CertificateDer<'_> = leaf.unwrap().into();
        for (cross_year, authority_pem, expected_year) in [
            (2020, new_root.pem(), 2400),
            (2300, new_root.pem(), 2400),
            (2300, old_root.pem() + &new_root.pem(), 2400),
            (2300, old_root.pem(), 2300),
        ] {
            let cross = build_parameters("new", cross_year).signed_by(new_root.key(), &old_root);
            let chain = [leaf.clone(), issuer.der().clone(), cross.unwrap().into()];
            for counts_authority in [false, true] {
                assert_eq!(
                    find_expiry(&chain, authority_pem.as_bytes(), counts_authority),
                    Some(date_time_ymd(expected_year, 1, 1).unix_timestamp())
                );
            }
        }
    }

    #[test]
    fn second_authority_does_not_hide_the_expiry_of_the_issuer() {
        let years = [2030, 2040];
        let authorities = years.map(|year| {
            let mut parameters = CertificateParams::default();
            parameters.not_after = date_time_ymd(year, 1, 1);
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
        });
        let pem = authorities[0].pem() + &authorities[1].pem();
        for (issuer, year) in authorities.iter().zip(years) {
            let key = KeyPair::generate().unwrap();
            let certificate = CertificateParams::default()
                .signed_by(&key, issuer)
                .unwrap();
            assert_eq!(
                find_expiry(&[certificate.into()], pem.as_bytes(), true),
                Some(date_time_ymd(year, 1, 1).unix_timestamp())
            );
        }
    }
}
