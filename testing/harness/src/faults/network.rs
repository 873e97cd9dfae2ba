//! A proxy between the processes of a run, with conditions for each ordered pair of them.

use std::ffi::OsString;
use std::fmt::Write;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::Instant;

use super::library::{get_preload_variable, install_library, replace_file};
use super::link::{Link, LinkConditions};
use super::protocol::{ROUTES_VARIABLE, SOURCE_VARIABLE};

const ROUTES_FILE: &str = "routes";
const WORKER_THREAD_COUNT: usize = 4;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// One process of a [`Network`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EndpointId {
    /// The process connects to the proxy from this loopback address.
    source_ip: IpAddr,
}

#[derive(Default)]
struct LinkTable(Mutex<FxHashMap<(EndpointId, EndpointId), Arc<Link>>>);

impl LinkTable {
    fn get_link(&self, source: EndpointId, destination: EndpointId) -> Arc<Link> {
        self.0
            .lock()
            .entry((source, destination))
            .or_default()
            .clone()
    }
}

/// A listener of an endpoint, and the proxy's listener for it.
#[derive(Clone, Copy)]
struct Route {
    endpoint: EndpointId,
    listen_address: SocketAddr,
    proxy_address: SocketAddr,
}

/// Cuts, delays and caps links. The preload library redirects each process's connections to the
/// proxy, so nodes listen on and advertise their usual addresses. Dropping it closes them all.
pub struct Network {
    control_directory: PathBuf,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    links: Arc<LinkTable>,
    routes: Vec<Route>,
    endpoint_count: u32,
    /// `None` if every link is proxied.
    proxied_endpoints: Option<Vec<EndpointId>>,
}

impl Network {
    /// Starts the proxy's threads.
    pub fn start(control_directory: &Path) -> Result<Self> {
        let control_directory = install_library(control_directory)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("fault-proxy")
            .enable_all()
            .build()?;
        Ok(Self {
            control_directory,
            runtime: Some(runtime),
            links: Arc::default(),
            routes: Vec::new(),
            endpoint_count: 0,
            proxied_endpoints: None,
        })
    }

    /// Adds a process that listens on `listen_addresses`, which a client leaves empty. Connections
    /// that were opened to them earlier bypass the proxy.
    pub fn add_endpoint(&mut self, listen_addresses: &[SocketAddr]) -> Result<EndpointId> {
        self.endpoint_count += 1;
        let source_ip =
            Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + self.endpoint_count);
        let endpoint = EndpointId {
            source_ip: source_ip.into(),
        };
        let _context = self.runtime.as_ref().map(Runtime::enter);
        for &listen_address in listen_addresses {
            ensure!(
                listen_address.is_ipv4() && listen_address.ip().is_loopback(),
                "listen address {listen_address} is not an IPv4 loopback address"
            );
            let socket = TcpSocket::new_v4()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            let route = Route {
                endpoint,
                listen_address,
                proxy_address: socket.local_addr()?,
            };
            tokio::spawn(accept_connections(
                socket.listen(LISTEN_BACKLOG)?,
                route,
                self.links.clone(),
            ));
            self.routes.push(route);
        }
        self.write_routes()?;
        Ok(endpoint)
    }

    /// Proxies a new connection only if one of its ends is in `endpoints`. Other links then cost
    /// nothing, and cannot get conditions.
    pub fn restrict_links(&mut self, endpoints: &[EndpointId]) -> Result<()> {
        self.proxied_endpoints = Some(endpoints.to_vec());
        self.write_routes()
    }

    /// Returns the variables to add at each start of the endpoint's process.
    pub fn get_environment(&self, endpoint: EndpointId) -> Vec<(OsString, OsString)> {
        vec![
            get_preload_variable(&self.control_directory),
            (
                ROUTES_VARIABLE.into(),
                self.control_directory.join(ROUTES_FILE).into(),
            ),
            (
                SOURCE_VARIABLE.into(),
                endpoint.source_ip.to_string().into(),
            ),
        ]
    }

    /// Replaces the conditions of the bytes from each of `sources` to each of `destinations`,
    /// whichever side opened the connection. The other direction is unaffected.
    pub fn set_conditions(
        &self,
        sources: &[EndpointId],
        destinations: &[EndpointId],
        conditions: LinkConditions,
    ) -> Result<()> {
        ensure!(
            conditions.bytes_per_second != Some(0),
            "bytes_per_second must be positive"
        );
        let is_proxied = |endpoint| {
            self.proxied_endpoints
                .as_ref()
                .is_none_or(|endpoints| endpoints.contains(endpoint))
        };
        for source in sources {
            for destination in destinations
                .iter()
                .filter(|destination| *destination != source)
            {
                ensure!(
                    is_proxied(source)
                        || is_proxied(destination)
                        || conditions == LinkConditions::default(),
                    "restrict_links excludes the link from {source:?} to {destination:?}"
                );
                self.links
                    .get_link(*source, *destination)
                    .conditions
                    .send_replace(conditions);
            }
        }
        Ok(())
    }

    /// Makes every link healthy.
    pub fn heal_links(&self) {
        for link in self.links.0.lock().values() {
            link.conditions.send_replace(LinkConditions::default());
        }
    }

    fn write_routes(&self) -> Result<()> {
        let mut content = String::new();
        for Route {
            endpoint,
            listen_address,
            proxy_address,
        } in &self.routes
        {
            match &self.proxied_endpoints {
                Some(sources) if !sources.contains(endpoint) => {
                    for source in sources {
                        writeln!(
                            content,
                            "{} {listen_address} {proxy_address}",
                            source.source_ip
                        )?;
                    }
                }
                _ => writeln!(content, "* {listen_address} {proxy_address}")?,
            }
        }
        replace_file(
            &self.control_directory.join(ROUTES_FILE),
            content.as_bytes(),
        )
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        // Unlike a plain drop, this is permitted inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept_connections(listener: TcpListener, route: Route, links: Arc<LinkTable>) {
    loop {
        match listener.accept().await {
            Ok((client, client_address)) => {
                let source = EndpointId {
                    source_ip: client_address.ip(),
                };
                let directions = [
                    links.get_link(source, route.endpoint),
                    links.get_link(route.endpoint, source),
                ];
                tokio::spawn(forward_connection(client, route.listen_address, directions));
            }
            Err(error) => {
                tracing::error!(%error, "the fault proxy cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn forward_connection(
    mut client: TcpStream,
    server_address: SocketAddr,
    [to_server, to_client]: [Arc<Link>; 2],
) -> io::Result<()> {
    // A handshake needs both directions.
    to_server.wait_for_arrival(Instant::now()).await;
    to_client.wait_for_arrival(Instant::now()).await;
    let mut server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    // Both sockets stay open until both directions end, so that no reset crosses a cut.
    let (request_result, response_result) = tokio::join!(
        to_server.forward_stream(client_reader, server_writer),
        to_client.forward_stream(server_reader, client_writer),
    );
    request_result.and(response_result)
}
