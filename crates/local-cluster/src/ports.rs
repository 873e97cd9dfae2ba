//! Loopback ports that stay reserved while their node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::Context;
use tokio::net::TcpSocket;

const PORTS: Range<u16> = 10_240..65_472;
const BLOCK_SIZE: u16 = 64;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Hands out ports from blocks. Listening on a block's first port locks the block against the
/// allocators of all processes, and the kernel releases that lock when its holder dies.
#[derive(Debug)]
pub struct PortAllocator {
    seed: u64,
    locks: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

impl PortAllocator {
    /// Creates an allocator. Equal seeds give equal ports, as long as these are free.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            locks: Vec::new(),
            unused_ports: 0..0,
        }
    }

    /// Returns a free loopback address that no other allocator returns until this one is dropped.
    pub fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        loop {
            let mut addresses = self.unused_ports.by_ref().map(get_loopback_address);
            if let Some(address) = addresses.find(|&address| probe_address(address).is_ok()) {
                return Ok(address);
            }
            self.lock_block()?;
        }
    }

    fn lock_block(&mut self) -> anyhow::Result<()> {
        let range_text =
            std::fs::read_to_string(EPHEMERAL_RANGE_PATH).context(EPHEMERAL_RANGE_PATH)?;
        let mut blocks = list_blocks(&range_text)?;
        let first_index = self.seed as usize % blocks.len().max(1);
        blocks.rotate_left(first_index);
        let (first_port, lock) = blocks
            .into_iter()
            .find_map(|port| Some((port, TcpListener::bind(get_loopback_address(port)).ok()?)))
            .with_context(|| format!("no free block of ports outside {EPHEMERAL_RANGE_PATH}"))?;
        self.locks.push(lock);
        self.unused_ports = first_port + 1..first_port + BLOCK_SIZE;
        Ok(())
    }
}

/// Returns the first port of each block outside the ephemeral range, in which an outgoing
/// connection could take the port of a stopped node.
fn list_blocks(range_text: &str) -> anyhow::Result<Vec<u16>> {
    let (first, last) = range_text
        .trim()
        .split_once(char::is_whitespace)
        .context(EPHEMERAL_RANGE_PATH)?;
    let (first, last): (u16, u16) = (first.parse()?, last.trim().parse()?);
    let blocks = PORTS.step_by(BLOCK_SIZE.into());
    Ok(blocks
        .filter(|&port| port + BLOCK_SIZE <= first || port > last)
        .collect())
}

fn get_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Binds without listening, so a copy of the socket in a concurrent fork blocks no node.
fn probe_address(address: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blocks_avoid_the_ephemeral_range() {
        assert_eq!(list_blocks("10367\t65344\n").unwrap(), [10_240, 65_408]);
    }

    #[test]
    fn allocators_with_one_seed_return_distinct_addresses() {
        let mut allocators = [PortAllocator::new(7), PortAllocator::new(7)];
        let addresses: BTreeSet<_> = (0..400)
            .map(|index| allocators[index % 2].allocate_address().unwrap())
            .collect();
        assert_eq!(addresses.len(), 400);
    }
}
