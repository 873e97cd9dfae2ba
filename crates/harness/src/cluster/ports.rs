//! Loopback ports that stay reserved while their node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::Context;
use tokio::net::TcpSocket;

/// Below Linux's ephemeral range, so no outgoing connection takes the port of a stopped node.
const PORTS: Range<u16> = 12_288..32_768;
const BLOCK_SIZE: u16 = 64;
const BLOCK_COUNT: u16 = (PORTS.end - PORTS.start) / BLOCK_SIZE;

/// Hands out ports from blocks. Listening on a block's first port locks the block against the
/// allocators of all processes, and the kernel releases that lock when its holder dies.
#[derive(Debug)]
pub struct PortAllocator {
    first_block: u16,
    locks: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

impl PortAllocator {
    /// Creates an allocator. Equal seeds give equal ports, as long as these are free.
    pub fn new(seed: u64) -> Self {
        let first_block = (seed % u64::from(BLOCK_COUNT)) as u16;
        Self {
            first_block,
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
        let (first_port, lock) = (0..BLOCK_COUNT)
            .map(|offset| PORTS.start + (self.first_block + offset) % BLOCK_COUNT * BLOCK_SIZE)
            .find_map(|port| Some((port, TcpListener::bind(get_loopback_address(port)).ok()?)))
            .with_context(|| format!("no free block of loopback ports in {PORTS:?}"))?;
        self.locks.push(lock);
        self.unused_ports = first_port + 1..first_port + BLOCK_SIZE;
        Ok(())
    }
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
    fn allocators_with_one_seed_return_distinct_addresses() {
        let mut allocators = [PortAllocator::new(7), PortAllocator::new(7)];
        let addresses: BTreeSet<_> = (0..400)
            .map(|index| allocators[index % 2].allocate_address().unwrap())
            .collect();
        assert_eq!(addresses.len(), 400);
    }
}
