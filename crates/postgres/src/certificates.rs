//! Verifies a server's certificate as libpq does with `sslmode=verify-full`.
//!
//! PostgreSQL's manual creates certificates that `webpki` rejects: they name the host only in the
//! common name, and are of version 1 or are their own authority.

use std::net::IpAddr;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use webpki::RawPublicKeyEntity;
use x509_parser::asn1_rs::Tag;
use x509_parser::oid_registry::{OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA};
use x509_parser::prelude::{GeneralName, ParsedExtension, X509Certificate, X509Version};

const MAX_PATH_LENGTH: u32 = 8;

#[derive(Debug)]
pub(crate) struct CertificateVerifier {
    /// Only the roots are trusted. The others can complete a path to a root.
    pub(crate) authorities: Vec<CertificateDer<'static>>,
    pub(crate) algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for CertificateVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let leaf = parse_certificate(end_entity)?;
        check_key_usage(&leaf)?;
        let authorities = parse_certificates(&self.authorities)?;
        let issuers = parse_certificates(intermediates)?;
        let path = find_path(&leaf, &issuers, &authorities, now)?;
        if path
            .iter()
            .any(|member| member.name_constraints() != Ok(None))
        {
            // Only `webpki` evaluates them, and it applies them to alternative names only.
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(path.last().map(|anchor| anchor.as_raw().into()));
            let (leaf, algorithms) = (
                ParsedCertificate::try_from(end_entity)?,
                self.algorithms.all,
            );
            verify_server_cert_signed_by_trust_anchor(
                &leaf,
                &roots,
                &[intermediates, &self.authorities].concat(),
                now,
                algorithms,
            )?;
            verify_server_name(&leaf, server_name)?;
        }
        verify_host(&leaf, server_name)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = get_public_key(certificate)?;
        let key = RawPublicKeyEntity::try_from(&key).map_err(|_| CertificateError::BadEncoding)?;
        let schemes = self.algorithms.mapping.iter();
        schemes
            .filter(|(scheme, _)| *scheme == signed.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|algorithm| {
                key.verify_signature(*algorithm, message, signed.signature())
                    .is_ok()
            })
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = get_public_key(certificate)?;
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>, CertificateError> {
    match x509_parser::parse_x509_certificate(der) {
        Ok(([], certificate)) => Ok(certificate),
        _ => Err(CertificateError::BadEncoding),
    }
}

fn parse_certificates<'a>(
    ders: &'a [CertificateDer<'_>],
) -> Result<Vec<X509Certificate<'a>>, CertificateError> {
    ders.iter().map(|der| parse_certificate(der)).collect()
}

fn get_public_key(der: &[u8]) -> Result<SubjectPublicKeyInfoDer<'_>, CertificateError> {
    Ok(parse_certificate(der)?
        .tbs_certificate
        .subject_pki
        .raw
        .into())
}

/// Returns a verified path from `leaf` to a root in `authorities`. The caller checks name constraints.
fn find_path<'a, 'der>(
    leaf: &'a X509Certificate<'der>,
    intermediates: &'a [X509Certificate<'der>],
    authorities: &'a [X509Certificate<'der>],
    now: UnixTime,
) -> Result<Vec<&'a X509Certificate<'der>>, CertificateError> {
    let (mut subject, mut path) = (leaf, Vec::new());
    for depth in 0..MAX_PATH_LENGTH {
        check_validity(subject, now)?;
        check_extensions(subject)?;
        path.push(subject);
        if authorities.contains(subject) && is_self_issued(subject) {
            return Ok(path);
        }
        let anchors = authorities.iter().filter(|issuer| is_anchor(issuer, depth));
        // A renewed authority can have the name and key of an expired one.
        subject = anchors
            .chain(
                intermediates
                    .iter()
                    .filter(|issuer| may_issue(issuer, depth)),
            )
            .filter(|issuer| has_signed(issuer, subject))
            .min_by_key(|issuer| {
                let is_trusted_root = authorities.contains(issuer) && is_self_issued(issuer);
                (check_validity(issuer, now).is_err(), !is_trusted_root)
            })
            .ok_or(CertificateError::UnknownIssuer)?;
    }
    Err(CertificateError::UnknownIssuer)
}

/// Like [`may_issue`], for a trusted `issuer`. A root of version 1 cannot state that it is an authority.
fn is_anchor(issuer: &X509Certificate<'_>, depth: u32) -> bool {
    may_issue(issuer, depth) || (issuer.version() == X509Version::V1 && is_self_issued(issuer))
}

fn is_self_issued(certificate: &X509Certificate<'_>) -> bool {
    certificate.subject() == certificate.issuer()
}

/// Returns whether `issuer` is an authority that may have `depth` other authorities below it.
fn may_issue(issuer: &X509Certificate<'_>, depth: u32) -> bool {
    let (Ok(Some(constraints)), Ok(usage)) = (issuer.basic_constraints(), issuer.key_usage())
    else {
        return false;
    };
    let max_depth = constraints.value.path_len_constraint.unwrap_or(u32::MAX);
    constraints.value.ca
        && depth <= max_depth
        && usage.is_none_or(|usage| usage.value.key_cert_sign())
}

fn has_signed(issuer: &X509Certificate<'_>, subject: &X509Certificate<'_>) -> bool {
    issuer.subject().as_raw() == subject.issuer().as_raw()
        && ![OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA].contains(subject.signature_algorithm.oid())
        && (subject.verify_signature(Some(issuer.public_key())).is_ok()
            || has_provider_signature(issuer, subject))
}

/// Verifies with the algorithms of TLS. `x509-parser` lacks some, such as ECDSA with SHA-512.
fn has_provider_signature(issuer: &X509Certificate<'_>, subject: &X509Certificate<'_>) -> bool {
    let key = SubjectPublicKeyInfoDer::from(issuer.public_key().raw);
    let (message, signature) = (
        subject.tbs_certificate.as_ref(),
        &subject.signature_value.data,
    );
    // An algorithm's id starts with the DER encoding of its object identifier.
    let oid = subject.signature_algorithm.oid().as_bytes();
    let id_prefix = [&[Tag::Oid.0 as u8, oid.len() as u8], oid].concat();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    RawPublicKeyEntity::try_from(&key).is_ok_and(|key| {
        (provider.signature_verification_algorithms.all.iter())
            .filter(|algorithm| algorithm.signature_alg_id().starts_with(&id_prefix))
            .any(|&algorithm| key.verify_signature(algorithm, message, signature).is_ok())
    })
}

/// Like OpenSSL, this accepts each key usage that some cipher suite needs.
fn check_key_usage(leaf: &X509Certificate<'_>) -> Result<(), CertificateError> {
    let extension = leaf
        .key_usage()
        .map_err(|_| CertificateError::BadEncoding)?;
    let is_allowed = extension.is_none_or(|extension| {
        let usage = extension.value;
        usage.digital_signature() || usage.key_encipherment() || usage.key_agreement()
    });
    is_allowed
        .then_some(())
        .ok_or(CertificateError::InvalidPurpose)
}

fn check_validity(
    certificate: &X509Certificate<'_>,
    now: UnixTime,
) -> Result<(), CertificateError> {
    let (validity, seconds) = (certificate.validity(), now.as_secs() as i64);
    if seconds < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet);
    }
    if seconds > validity.not_after.timestamp() {
        return Err(CertificateError::Expired);
    }
    Ok(())
}

fn check_extensions(certificate: &X509Certificate<'_>) -> Result<(), CertificateError> {
    for extension in certificate.extensions() {
        let is_handled = match extension.parsed_extension() {
            ParsedExtension::ExtendedKeyUsage(usage) if !usage.server_auth => {
                return Err(CertificateError::InvalidPurpose);
            }
            ParsedExtension::BasicConstraints(_)
            | ParsedExtension::ExtendedKeyUsage(_)
            | ParsedExtension::KeyUsage(_)
            | ParsedExtension::NameConstraints(_)
            | ParsedExtension::SubjectAlternativeName(_) => true,
            ParsedExtension::ParseError { .. } => false,
            _ => !extension.critical,
        };
        if !is_handled {
            return Err(CertificateError::UnhandledCriticalExtension);
        }
    }
    Ok(())
}

/// The common name counts only if no subject alternative name is of the host's kind.
fn verify_host(
    leaf: &X509Certificate<'_>,
    server_name: &ServerName<'_>,
) -> Result<(), CertificateError> {
    let host = server_name.to_str();
    let is_address = matches!(server_name, ServerName::IpAddress(_));
    let extension = leaf
        .subject_alternative_name()
        .map_err(|_| CertificateError::BadEncoding)?;
    let (mut names, mut uses_common_name) = (Vec::new(), true);
    for name in extension
        .iter()
        .flat_map(|extension| &extension.value.general_names)
    {
        match *name {
            GeneralName::DNSName(name) => {
                uses_common_name &= is_address;
                names.push(name.to_owned());
            }
            GeneralName::IPAddress(octets) => {
                uses_common_name &= !is_address;
                let version_4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
                let address = version_4.or(<[u8; 16]>::try_from(octets).map(IpAddr::from));
                names.extend(address.map(|address| address.to_string()));
            }
            _ => {}
        }
    }
    if uses_common_name && let Some(name) = leaf.subject().iter_common_name().next() {
        names.extend(name.as_str().map(str::to_owned));
    }
    let domain = host.split_once('.').filter(|_| !is_address);
    let is_match = |name: &String| match name.strip_prefix("*.") {
        Some(suffix) => domain.is_some_and(|(_, domain)| domain.eq_ignore_ascii_case(suffix)),
        None => name.eq_ignore_ascii_case(&host),
    };
    if names.iter().any(is_match) {
        return Ok(());
    }
    Err(CertificateError::NotValidForNameContext {
        expected: server_name.to_owned(),
        presented: names,
    })
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType,
        ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, KeyPair, KeyUsagePurpose, NameConstraints,
        date_time_ymd,
    };

    use super::*;

    type Certified = CertifiedIssuer<'static, KeyPair>;
    type Change = fn(&mut CertificateParams);

    /// Creates an authority, unless `change` makes it something else.
    fn create_certificate(
        name: &str,
        issuer: Option<&Certified>,
        change: impl FnOnce(&mut CertificateParams),
    ) -> Certified {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        change(&mut parameters);
        match issuer {
            Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
            None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
        }
    }

    fn constrain_names(parameters: &mut CertificateParams) {
        parameters.name_constraints = Some(NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName("other.invalid".into())],
            excluded_subtrees: Vec::new(),
        });
    }

    fn is_accepted(authority: &Certified, chain: &[&Certified], host: &str) -> bool {
        is_accepted_by(&[authority], chain, host)
    }

    fn is_accepted_by(authorities: &[&Certified], chain: &[&Certified], host: &str) -> bool {
        let verifier = CertificateVerifier {
            authorities: authorities
                .iter()
                .map(|member| member.der().clone())
                .collect(),
            algorithms: rustls::crypto::aws_lc_rs::default_provider()
                .signature_verification_algorithms,
        };
        let chain: Vec<_> = chain.iter().map(|member| member.der().clone()).collect();
        let (name, now) = (host.try_into().unwrap(), UnixTime::now());
        verifier
            .verify_server_cert(&chain[0], &chain[1..], &name, &[], now)
            .is_ok()
    }

    #[test]
    fn each_defect_of_a_path_is_refused() {
        const ROOT: usize = 0;
        const INTERMEDIATE: usize = 1;
        const LEAF: usize = 2;
        let expire: Change = |parameters| parameters.not_after = date_time_ymd(2001, 1, 1);
        let cases: [(usize, Change); 14] = [
            (ROOT, |_| {}),
            (ROOT, expire),
            (INTERMEDIATE, expire),
            (LEAF, expire),
            (LEAF, |parameters| {
                parameters.not_before = date_time_ymd(3001, 1, 1)
            }),
            (LEAF, |parameters| {
                parameters.key_usages = vec![KeyUsagePurpose::ContentCommitment]
            }),
            (ROOT, constrain_names),
            (INTERMEDIATE, constrain_names),
            (ROOT, |parameters| parameters.is_ca = IsCa::NoCa),
            (INTERMEDIATE, |parameters| {
                parameters.is_ca = IsCa::ExplicitNoCa
            }),
            (LEAF, |parameters| {
                parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth]
            }),
            (LEAF, |parameters| {
                let mut extension = CustomExtension::from_oid_content(&[1, 2, 3], vec![5, 0]);
                extension.set_criticality(true);
                parameters.custom_extensions.push(extension);
            }),
            (ROOT, |parameters| {
                parameters.key_usages = vec![KeyUsagePurpose::CrlSign]
            }),
            (ROOT, |parameters| {
                parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0))
            }),
        ];
        for (case_index, (changed_index, change)) in cases.into_iter().enumerate() {
            let get_change = |index| {
                if index == changed_index {
                    change
                } else {
                    cases[0].1
                }
            };
            let root = create_certificate("root", None, get_change(ROOT));
            let intermediate = create_certificate("middle", Some(&root), get_change(INTERMEDIATE));
            let leaf = create_certificate("db.invalid", Some(&intermediate), get_change(LEAF));
            let chain = [&leaf, &intermediate, &root];
            assert_eq!(
                is_accepted(&root, &chain, "db.invalid"),
                case_index == 0,
                "case {case_index}"
            );
            assert_eq!(
                is_accepted_by(&[&intermediate, &root], &chain, "db.invalid"),
                case_index == 0,
                "case {case_index}, with a trusted intermediate"
            );
            let same_name = create_certificate("root", None, |_| {});
            assert!(!is_accepted(&same_name, &chain, "db.invalid"));
        }
    }

    #[test]
    fn listed_certificate_is_trusted_only_with_its_root() {
        let root = create_certificate("root", None, |_| {});
        let intermediate = create_certificate("middle", Some(&root), |_| {});
        let leaf = create_certificate("db.invalid", Some(&intermediate), |_| {});
        let chain = [&leaf, &intermediate, &root];
        for listed in [&leaf, &intermediate] {
            assert!(!is_accepted(listed, &chain, "db.invalid"));
        }
        assert!(is_accepted_by(
            &[&intermediate, &root],
            &[&leaf],
            "db.invalid"
        ));
    }

    #[test]
    fn name_constraints_admit_only_their_alternative_names() {
        let root = create_certificate("root", None, constrain_names);
        for (host, expected) in [("other.invalid", true), ("db.invalid", false)] {
            let leaf = create_certificate("leaf", Some(&root), |parameters| {
                *parameters = CertificateParams::new([host.to_owned()]).unwrap();
            });
            assert_eq!(is_accepted(&root, &[&leaf], host), expected);
        }
    }

    #[test]
    fn host_is_matched_as_by_libpq() {
        for (common_name, alternatives, host, expected) in [
            ("DB.invalid", &[][..], "db.invalid", true),
            ("db.invalid", &[], "other.invalid", false),
            ("db.invalid", &["other.invalid"], "db.invalid", false),
            ("db.invalid", &["other.invalid"], "other.invalid", true),
            ("db.invalid", &["192.0.2.1"], "db.invalid", true),
            ("*.a.invalid", &[], "db.a.invalid", true),
            ("*.a.invalid", &[], "a.invalid", false),
            ("*.a.invalid", &[], "x.db.a.invalid", false),
            ("*.0.2.1", &[], "192.0.2.1", false),
            ("192.0.2.1", &["db.invalid"], "192.0.2.1", true),
            ("192.0.2.1", &["192.0.2.2"], "192.0.2.1", false),
            ("db.invalid", &["2001:db8::1"], "2001:db8:0::1", true),
        ] {
            let leaf = create_certificate(common_name, None, |parameters| {
                let names: Vec<_> = alternatives
                    .iter()
                    .map(|name: &&str| name.to_string())
                    .collect();
                parameters.subject_alt_names =
                    CertificateParams::new(names).unwrap().subject_alt_names;
            });
            assert_eq!(
                is_accepted(&leaf, &[&leaf], host),
                expected,
                "{common_name} {host}"
            );
        }
    }
}
