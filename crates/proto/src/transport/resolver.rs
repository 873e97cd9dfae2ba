//! Name lookups, which outlive their callers and fall back to a name's last addresses.
//!
//! A timeout cannot cancel a lookup, so each name has at most one in progress. It has its own thread,
//! because the blocking pool also reads the disk.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use dns_lookup::{AddrInfoHints, LookupError, LookupErrorKind, SockType};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// How long a lookup delays the connections to a name that has resolved before. It leaves most of the
/// shortest timeout, a gateway's probe of 750 ms, to the handshakes.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    result: Shared<oneshot::Receiver<LookupResult>>,
}

#[derive(Default)]
struct NameState {
    /// The name service's last answer, unless that has denied the name.
    last_addresses: Option<Vec<SocketAddr>>,
    lookup: Option<Lookup>,
}

static NAMES: Mutex<BTreeMap<String, NameState>> = Mutex::new(BTreeMap::new());

/// Returns the addresses of a host name or IP address, with port 0. While the name service fails or
/// is slow, they are those of its last answer.
pub async fn resolve_name(name: &str) -> Result<Vec<SocketAddr>, Arc<io::Error>> {
    let name = name.trim_matches(['[', ']']);
    match name.parse::<IpAddr>() {
        Ok(address) => Ok(vec![(address, 0).into()]),
        Err(_) => share_lookup(name, query_name_service).await,
    }
}

/// Unlike the standard library, it distinguishes an unknown name from an outage.
fn query_name_service(name: &str) -> Result<Vec<SocketAddr>, LookupError> {
    let hints = AddrInfoHints {
        socktype: SockType::Stream.into(),
        ..AddrInfoHints::default()
    };
    let entries = dns_lookup::getaddrinfo(Some(name), None, Some(hints))?;
    entries.map(|entry| Ok(entry?.sockaddr)).collect()
}

/// Waits for the current lookup of `name`, or starts one with `find_addresses`.
async fn share_lookup(
    name: &str,
    find_addresses: impl FnOnce(&str) -> Result<Vec<SocketAddr>, LookupError> + Send + 'static,
) -> LookupResult {
    let (lookup, last_addresses) = {
        let mut names = NAMES.lock();
        let state = names.entry(name.to_owned()).or_default();
        if state.lookup.is_none() {
            let ((sender, receiver), name) = (oneshot::channel(), name.to_owned());
            let run_lookup = move || sender.send(finish_lookup(&name, find_addresses(&name)));
            (std::thread::Builder::new().name("name-lookup".into())).spawn(run_lookup)?;
            state.lookup = Some(Lookup {
                start_time: Instant::now(),
                result: receiver.shared(),
            });
        }
        (state.lookup.clone(), state.last_addresses.clone())
    };
    let Lookup { start_time, result } = lookup.expect("a lookup is in progress");
    let result = result.map(|result| result.expect("a lookup does not panic"));
    match last_addresses {
        Some(addresses) => {
            (timeout_at(start_time + FALLBACK_DELAY, result).await).unwrap_or(Ok(addresses))
        }
        None => result.await,
    }
}

fn finish_lookup(name: &str, result: Result<Vec<SocketAddr>, LookupError>) -> LookupResult {
    let mut names = NAMES.lock();
    let last_addresses = names.remove(name).and_then(|state| state.last_addresses);
    let addresses = result.or_else(|error| match error.kind() {
        LookupErrorKind::NoName | LookupErrorKind::NoData => Err(io::Error::from(error)),
        _ => last_addresses.ok_or_else(|| error.into()),
    })?;
    names.entry(name.to_owned()).or_default().last_addresses = Some(addresses.clone());
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    fn build_addresses(last_byte: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_byte], 0).into()]
    }

    fn build_outage_error() -> LookupError {
        io::Error::from(io::ErrorKind::TimedOut).into()
    }

    #[tokio::test]
    async fn abandoned_lookup_is_shared_until_it_ends_and_delays_no_other_name() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let first = share_lookup("slow.invalid", move |_| receiver.recv().unwrap());
        assert!(first.now_or_never().is_none());
        let mut later = pin!(share_lookup("slow.invalid", |_| Ok(build_addresses(2))));
        assert!(later.as_mut().now_or_never().is_none());
        let other = share_lookup("other.invalid", |_| Ok(build_addresses(1))).await;
        assert_eq!(other.unwrap(), build_addresses(1));

        sender.send(Err(build_outage_error())).unwrap();
        assert_eq!(later.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let next = share_lookup("slow.invalid", |_| Ok(build_addresses(1))).await;
        assert_eq!(next.unwrap(), build_addresses(1));
    }

    #[tokio::test]
    async fn slow_lookup_returns_the_last_addresses_and_then_replaces_them() {
        const NAME: &str = "moved.invalid";
        finish_lookup(NAME, Ok(build_addresses(1))).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        let result = share_lookup(NAME, move |_| receiver.recv().unwrap()).await;
        assert_eq!(result.unwrap(), build_addresses(1));

        let lookup = NAMES.lock()[NAME].lookup.clone().unwrap();
        sender.send(Ok(build_addresses(2))).unwrap();
        lookup.result.await.unwrap().unwrap();
        let result = share_lookup(NAME, |_| Err(build_outage_error())).await;
        assert_eq!(result.unwrap(), build_addresses(2));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn last_addresses_outlast_an_outage_but_not_a_denial() {
        const NAME: &str = "removed.invalid";
        const EAI_NONAME: i32 = -2;
        const EAI_AGAIN: i32 = -3;
        finish_lookup(NAME, Ok(build_addresses(1))).unwrap();
        let results = [EAI_AGAIN, EAI_NONAME, EAI_AGAIN]
            .map(|code| finish_lookup(NAME, Err(LookupError::new(code))).ok());
        assert_eq!(results, [Some(build_addresses(1)), None, None]);
    }
}
