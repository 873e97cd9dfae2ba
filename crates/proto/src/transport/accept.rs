//! Accepts connections without exhausting the file descriptors of the process.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};

/// The descriptors that remain for files and outgoing connections, up to half of those above
/// `FIXED_DESCRIPTOR_COUNT`. A log node exits if it cannot open its next log file.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
/// About what a log node's runtimes, listeners and permanent files use on a large machine.
const FIXED_DESCRIPTOR_COUNT: u64 = 48;

/// After `EMFILE` the connection stays in the backlog, so an immediate retry would spin.
const RETRY_DELAY: Duration = Duration::from_millis(10);

fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub(super) fn get_first_reserved_descriptor() -> u64 {
    let limit = get_descriptor_limit();
    limit - MAX_RESERVED_DESCRIPTOR_COUNT.min(limit.saturating_sub(FIXED_DESCRIPTOR_COUNT) / 2)
}

/// Returns the next connection, and closes those that would occupy a reserved descriptor.
/// Cancel-safe.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    let mut has_warned = false;
    loop {
        let cause = match listener.accept().await {
            Ok((stream, address)) => {
                let first_reserved = get_first_reserved_descriptor();
                // POSIX assigns the lowest unused descriptor, so this covers all listeners.
                if (stream.as_raw_fd() as u64) < first_reserved {
                    return (stream, address);
                }
                let limit = get_descriptor_limit();
                format!("{first_reserved} file descriptors are open, and RLIMIT_NOFILE is {limit}")
            }
            Err(error) => {
                tokio::time::sleep(RETRY_DELAY).await;
                error.to_string()
            }
        };
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(cause, "cannot accept connections");
        }
    }
}
