//! Name lookups, of which each name has at most one in progress.
//!
//! A timeout cannot cancel a lookup. While the name service is silent, each attempt to connect would
//! otherwise hold another thread of the blocking pool, which also reads the disk.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Instant;

use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::watch;

type Addresses = std::vec::IntoIter<SocketAddr>;
type LookupResult = Result<Addresses, Arc<io::Error>>;
/// Receives the result, and the time until which later callers get it too.
type Lookup = watch::Receiver<Option<(LookupResult, Instant)>>;

static LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

pub(super) async fn resolve_name(name: Name) -> LookupResult {
    let lookup = share_lookup(name.as_str(), |name| (name, 0).to_socket_addrs());
    wait_for_result(lookup).await
}

async fn wait_for_result(mut lookup: Lookup) -> LookupResult {
    match lookup.wait_for(Option::is_some).await.as_deref() {
        Ok(Some((result, _))) => result.clone(),
        _ => Err(io::Error::other("the runtime of the lookup has shut down").into()),
    }
}

/// Returns the current lookup of `name`, or starts one with `find_addresses`.
///
/// Addresses stay current for as long as their lookup took, so that a caller whose timeout is shorter
/// gets them at its next attempt.
fn share_lookup(
    name: &str,
    find_addresses: impl FnOnce(&str) -> io::Result<Addresses> + Send + 'static,
) -> Lookup {
    let (mut lookups, now) = (LOOKUPS.lock(), Instant::now());
    lookups.retain(|_, lookup| {
        let is_running = lookup.has_changed().is_ok();
        match &*lookup.borrow() {
            Some((result, expiry_time)) => result.is_ok() && now < *expiry_time,
            None => is_running,
        }
    });
    let start_lookup = || {
        let ((sender, lookup), name) = (watch::channel(None), name.to_owned());
        tokio::task::spawn_blocking(move || {
            let start_time = Instant::now();
            let result = find_addresses(&name).map_err(Arc::new);
            sender.send_replace(Some((result, start_time + 2 * start_time.elapsed())));
        });
        lookup
    };
    (lookups.entry(name.to_owned()).or_insert_with(start_lookup)).clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn abandoned_lookup_is_shared_until_it_ends_and_delays_no_other_name() {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let (sender, receiver) = std::sync::mpsc::channel();
        drop(share_lookup("slow.invalid", move |_| {
            receiver.recv().unwrap()
        }));
        let later = share_lookup("slow.invalid", |_| panic!("a lookup is in progress"));
        let find_address = move |_: &str| Ok(vec![address].into_iter());
        let other = wait_for_result(share_lookup("other.invalid", find_address)).await;
        assert_eq!(other.unwrap().as_slice(), [address]);

        sender.send(Err(io::ErrorKind::TimedOut.into())).unwrap();
        let error = wait_for_result(later).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        let next = wait_for_result(share_lookup("slow.invalid", find_address)).await;
        assert_eq!(next.unwrap().as_slice(), [address]);
    }
}
