//! Counts the bytes that the processes of a local run send to each other, by the kernel's TCP counters.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use super::coordinator::Coordinator;
use super::fleet::LocalFleet;
use crate::history::{LinkTraffic, RunEvent, get_time};
use crate::load::sleep_until;
use crate::scenario::ProcessId;

/// One end of a connection.
#[derive(Debug, PartialEq, Eq)]
struct Socket {
    pid: u32,
    received_bytes: u64,
}

/// By the local address and then the peer's.
type Sockets = BTreeMap<(String, String), Socket>;

impl LocalFleet {
    /// Records the traffic from the end of the warmup until the first fault, if the scenario asks for it.
    pub(super) async fn measure_traffic(&self, coordinator: &Coordinator) -> Result<()> {
        let scenario = &coordinator.plan.scenario;
        if !scenario.measure_traffic {
            return Ok(());
        }
        sleep_until(coordinator.get_time_at(scenario.warmup)).await;
        let (start_time, initial_sockets) = (get_time(), list_sockets().await?);
        let fault_times = scenario.build_schedule().into_iter().map(|fault| fault.at);
        let end_offset = fault_times.min().unwrap_or(scenario.duration);
        sleep_until(coordinator.get_time_at(end_offset)).await;
        let (end_time, sockets) = (get_time(), list_sockets().await?);
        let samples = self.sample_resources(coordinator).await?;
        let processes = samples.iter().map(|sample| (sample.pid, sample.process));
        coordinator.record_event(&RunEvent::Traffic {
            period: start_time..end_time,
            links: sum_links(&initial_sockets, &sockets, &processes.collect()),
        });
        Ok(())
    }
}

async fn list_sockets() -> Result<Sockets> {
    let output = Command::new("ss")
        .args(["--tcp", "--info", "--numeric", "--processes"])
        .args(["--no-header", "--oneline", "state", "established"])
        .output()
        .await
        .context("cannot run ss, which measure_traffic needs")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "ss has failed: {message}");
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(text.lines().filter_map(parse_socket).collect())
}

/// Returns `None` for a socket of another user, whose process is not shown.
fn parse_socket(line: &str) -> Option<((String, String), Socket)> {
    let parse_number = |prefix| {
        let text = line.split_once(prefix)?.1;
        text.split([',', ' ']).next()?.parse::<u64>().ok()
    };
    let mut addresses = line.split_whitespace().skip(2).map(str::to_owned);
    let socket = Socket {
        pid: parse_number("pid=")?.try_into().ok()?,
        received_bytes: parse_number("bytes_received:").unwrap_or(0),
    };
    Some(((addresses.next()?, addresses.next()?), socket))
}

fn sum_links(
    initial_sockets: &Sockets,
    sockets: &Sockets,
    processes: &BTreeMap<u32, ProcessId>,
) -> Vec<LinkTraffic> {
    let mut byte_counts = BTreeMap::new();
    for (key @ (local_address, peer_address), socket) in sockets {
        let peer = sockets.get(&(peer_address.clone(), local_address.clone()));
        let sender = peer.and_then(|peer| processes.get(&peer.pid));
        if let Some((&sender, &receiver)) = sender.zip(processes.get(&socket.pid)) {
            let initial_bytes = initial_sockets.get(key).map_or(0, |old| old.received_bytes);
            *byte_counts.entry((sender, receiver)).or_default() +=
                socket.received_bytes.saturating_sub(initial_bytes);
        }
    }
    let links = byte_counts.into_iter();
    links
        .map(|((sender, receiver), byte_count)| LinkTraffic {
            sender,
            receiver,
            byte_count,
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Role;

    #[test]
    fn link_has_the_bytes_that_its_receiver_got_between_the_two_samples() {
        let parse_sample = |byte_count: u64| -> Sockets {
            let text = format!(
                "0 0 127.0.0.1:1 127.0.0.1:2 users:((\"a\",pid=10,fd=3)) cubic bytes_received:{byte_count} rto:1
                 0 0 127.0.0.1:2 127.0.0.1:1 users:((\"b\",pid=20,fd=3)) cubic rto:1
                 0 0 127.0.0.1:3 127.0.0.1:4 users:((\"a\",pid=10,fd=4)) cubic bytes_received:{byte_count}
                 0 0 127.0.0.1:4 127.0.0.1:3 cubic bytes_received:5"
            );
            text.lines().filter_map(parse_socket).collect()
        };
        let [node, writer] = [Role::LogNode, Role::Writer].map(|role| ProcessId { role, index: 0 });
        let processes = BTreeMap::from([(10, node), (20, writer)]);
        let links = sum_links(&parse_sample(100), &parse_sample(350), &processes);
        let links = links.iter().map(|link| (link.sender, link.byte_count));
        assert_eq!(
            BTreeMap::from_iter(links),
            BTreeMap::from([(writer, 250), (node, 0)])
        );
    }
}
