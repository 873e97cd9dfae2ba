//! The role and id that a certificate names.

use std::fmt;
use std::str::FromStr;

use rustls_pki_types::CertificateDer;
use tonic::Status;
use walbroker_core::progress::NodeRole;
use walbroker_core::protocol::SessionRole;
use walbroker_core::{NodeId, TenantId};

/// An identity is a DNS name under this suffix, so that any TLS library can verify it.
const DNS_SUFFIX: &str = ".walbroker.internal";

/// The second name of every gateway's certificate, so that a client need not know the gateway's id.
pub const GATEWAY_DNS_NAME: &str = "gateway.walbroker.internal";

/// Who is at the other end of a connection.
///
/// The text forms are `admin`, `broker`, `log-node-ID`, `page-server-ID`, `gateway-ID`,
/// `provisioner`, `writer-TENANT`, `reader-TENANT`, `consumer-ID` and `consumer-ID-tenant-TENANT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Identity {
    /// The connection is plaintext, so nothing is authenticated. No certificate can name this.
    Unrestricted,
    Admin,
    Broker,
    LogNode(NodeId),
    /// A page server of the fleet, which serves every tenant.
    PageServer(NodeId),
    /// Writes and reads on behalf of every tenant.
    Gateway(NodeId),
    Writer(TenantId),
    /// An external consumer that belongs to one tenant.
    Consumer(NodeId, TenantId),
    /// An external consumer of any tenant's timelines, such as a host's own page server.
    GlobalConsumer(NodeId),
    /// Reads one tenant's log through gateways, and its pages.
    Reader(TenantId),
    /// Creates timelines through gateways.
    Provisioner,
}

/// The text is not the name of an [`Identity`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid identity {0:?}: expected admin, provisioner, broker, log-node-ID, page-server-ID, gateway-ID, writer-TENANT, reader-TENANT, consumer-ID or consumer-ID-tenant-TENANT"
)]
pub struct ParseIdentityError(String);

impl Identity {
    /// Returns the identity of a node of the fleet.
    pub fn from_node(role: NodeRole, node: NodeId) -> Self {
        match role {
            NodeRole::LogNode => Self::LogNode(node),
            NodeRole::PageServer => Self::PageServer(node),
        }
    }

    /// Returns the subject alternative name of this identity's certificate.
    pub fn to_dns_name(self) -> String {
        format!("{self}{DNS_SUFFIX}")
    }

    /// Returns `None` unless `certificate` names exactly one identity. Verifies no signature.
    pub(super) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut names = certificate
            .valid_dns_names()
            .filter(|&name| name != GATEWAY_DNS_NAME)
            .filter_map(|name| name.strip_suffix(DNS_SUFFIX));
        let identity = names.next()?.parse().ok()?;
        names.next().is_none().then_some(identity)
    }

    /// Returns the client that has presented the verified `chain`.
    pub(super) fn from_peer_chain(chain: Option<&[CertificateDer<'_>]>) -> Result<Self, Status> {
        (chain.and_then(|chain| Self::from_certificate(chain.first()?))).ok_or_else(|| {
            Status::unauthenticated(
                "the client certificate does not name exactly one walbroker identity",
            )
        })
    }

    /// Returns the only tenant whose timelines this identity may see, or `None` if it may see all.
    pub fn get_tenant_restriction(self) -> Option<TenantId> {
        match self {
            Self::Writer(tenant) | Self::Reader(tenant) | Self::Consumer(_, tenant) => Some(tenant),
            Self::Unrestricted
            | Self::Provisioner
            | Self::GlobalConsumer(_)
            | Self::Admin
            | Self::Broker
            | Self::LogNode(_)
            | Self::PageServer(_)
            | Self::Gateway(_) => None,
        }
    }

    /// Returns the id of an external consumer.
    pub fn get_consumer_id(self) -> Option<NodeId> {
        match self {
            Self::Consumer(node, _) | Self::GlobalConsumer(node) => Some(node),
            _ => None,
        }
    }

    /// Returns whether the timelines of `tenant` exist for this identity. Nodes answer that others are
    /// unknown, so only a client whose catalog has them can name the cause.
    pub fn can_see_tenant(self, tenant: TenantId) -> bool {
        self.get_tenant_restriction()
            .is_none_or(|own| own == tenant)
    }

    /// Refuses a consumer whose id `is_page_server`, because its reports would count as that server's.
    pub fn require_consumer_id(
        self,
        is_page_server: impl FnOnce(NodeId) -> bool,
    ) -> Result<(), Status> {
        match self.get_consumer_id() {
            Some(node) if is_page_server(node) => Err(Status::permission_denied(format!(
                "the certificate of {self} has the id of page server {node}: issue one with an id that no node has"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the role with which this identity may open a session that claims `role`. The claim
    /// of a writer or an external consumer is narrowed to its own tenant.
    pub fn authorize_role(self, role: SessionRole) -> Result<SessionRole, Status> {
        match (self, role) {
            (Self::Unrestricted, _)
            | (Self::Admin | Self::Gateway(_), SessionRole::Client { .. }) => Ok(role),
            (Self::Writer(own), SessionRole::Client { tenant })
                if tenant.is_none_or(|tenant| tenant == own) =>
            {
                Ok(SessionRole::Client { tenant: Some(own) })
            }
            (Self::Consumer(own, tenant), SessionRole::Consumer { node, .. }) if node == own => {
                let tenant = Some(tenant);
                Ok(SessionRole::Consumer { node, tenant })
            }
            (
                Self::PageServer(own) | Self::GlobalConsumer(own),
                SessionRole::Consumer { node, .. },
            )
            | (Self::LogNode(own), SessionRole::Peer { node, .. })
                if node == own =>
            {
                Ok(role)
            }
            (Self::Reader(_) | Self::Provisioner, _) => Err(Status::permission_denied(format!(
                "the certificate of {self} reaches timelines only through a gateway"
            ))),
            _ => Err(Status::permission_denied(format!(
                "the certificate of {self} does not permit the session role {role:?}"
            ))),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unrestricted => formatter.write_str("unrestricted"),
            Self::Admin => formatter.write_str("admin"),
            Self::Broker => formatter.write_str("broker"),
            Self::LogNode(node) => write!(formatter, "log-node-{node}"),
            Self::PageServer(node) => write!(formatter, "page-server-{node}"),
            Self::Gateway(node) => write!(formatter, "gateway-{node}"),
            Self::Writer(tenant) => write!(formatter, "writer-{tenant}"),
            Self::Consumer(node, tenant) => write!(formatter, "consumer-{node}-tenant-{tenant}"),
            Self::GlobalConsumer(node) => write!(formatter, "consumer-{node}"),
            Self::Reader(tenant) => write!(formatter, "reader-{tenant}"),
            Self::Provisioner => formatter.write_str("provisioner"),
        }
    }
}

impl FromStr for Identity {
    type Err = ParseIdentityError;

    fn from_str(text: &str) -> Result<Self, ParseIdentityError> {
        let numbered = text
            .rsplit_once('-')
            .and_then(|(role, id)| Some((role, id.parse().ok()?)));
        match (text, numbered) {
            ("admin", _) => Ok(Self::Admin),
            ("broker", _) => Ok(Self::Broker),
            (_, Some(("log-node", id))) => Ok(Self::LogNode(NodeId(id))),
            (_, Some(("page-server", id))) => Ok(Self::PageServer(NodeId(id))),
            (_, Some(("gateway", id))) => Ok(Self::Gateway(NodeId(id))),
            ("provisioner", _) => Ok(Self::Provisioner),
            (_, Some(("reader", id))) => Ok(Self::Reader(TenantId(id))),
            (_, Some(("consumer", id))) => Ok(Self::GlobalConsumer(NodeId(id))),
            (_, Some(("writer", id))) => Ok(Self::Writer(TenantId(id))),
            _ => parse_consumer(text).ok_or_else(|| ParseIdentityError(text.to_owned())),
        }
    }
}

fn parse_consumer(text: &str) -> Option<Identity> {
    let (node, tenant) = text.strip_prefix("consumer-")?.split_once("-tenant-")?;
    let (node, tenant) = (node.parse().ok()?, tenant.parse().ok()?);
    Some(Identity::Consumer(NodeId(node), TenantId(tenant)))
}
