//! Loopback ports that stay ours while a node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::sync::{LazyLock, Mutex, PoisonError};

use anyhow::{Result, bail};
use postern_wire::Entropy;

const LOWEST: u16 = 10_016;
const BLOCK: u16 = 32;

/// A loopback address for a server outside any cluster, which stays reserved until this process ends.
/// A port that is found by binding port 0 does not: any outgoing connection may take it.
pub fn reserve_address() -> Result<SocketAddr> {
    static PORTS: LazyLock<Mutex<Ports>> = LazyLock::new(|| Ports::new(Ipv4Addr::LOCALHOST).into());
    PORTS.lock().unwrap_or_else(PoisonError::into_inner).take()
}

/// Hands out ports below the range that the kernel gives to outgoing connections.
///
/// A block of ports is claimed by binding an abstract socket named after it. So two clusters never
/// share one, whichever processes they are in, and a claim ends with its process.
pub(crate) struct Ports {
    host: Ipv4Addr,
    claims: Vec<UnixDatagram>,
    unused: Vec<u16>,
}

impl Ports {
    pub(crate) fn new(host: Ipv4Addr) -> Self {
        Self { host, claims: Vec::new(), unused: Vec::new() }
    }

    pub(crate) fn take(&mut self) -> Result<SocketAddr> {
        loop {
            while let Some(port) = self.unused.pop() {
                let address = SocketAddr::from((self.host, port));
                if TcpListener::bind(address).is_ok() {
                    return Ok(address);
                }
            }
            self.claim_any()?;
        }
    }

    /// Keeps other clusters off a port from an earlier run, unless one has claimed it meanwhile.
    pub(crate) fn keep(&mut self, address: SocketAddr) {
        self.claim(address.port() / BLOCK);
    }

    fn claim_any(&mut self) -> Result<()> {
        let mut blocks: Vec<u16> = (LOWEST / BLOCK..ephemeral_start() / BLOCK).collect();
        let first = Entropy::from_os().below(blocks.len() as u64);
        blocks.rotate_left(first as usize);
        let Some(block) = blocks.into_iter().find(|block| self.claim(*block)) else {
            bail!("no free ports are left between {LOWEST} and {}", ephemeral_start());
        };
        self.unused = (block * BLOCK..(block + 1) * BLOCK).rev().collect();
        Ok(())
    }

    fn claim(&mut self, block: u16) -> bool {
        let name = net::SocketAddr::from_abstract_name(format!("postern-ports-{block}"));
        name.and_then(|name| UnixDatagram::bind_addr(&name)).map(|claim| self.claims.push(claim)).is_ok()
    }
}

fn ephemeral_start() -> u16 {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let start = range.split_whitespace().next().and_then(|start| start.parse().ok());
    // Where the range was widened to nearly all ports there is no room below it.
    start.filter(|start| *start >= LOWEST + 64 * BLOCK).unwrap_or(32_768)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn clusters_never_get_the_same_port() {
        let mut clusters: Vec<Ports> = (0..20).map(|_| Ports::new(Ipv4Addr::LOCALHOST)).collect();
        let taken: HashSet<_> = (0..1000).map(|turn| clusters[turn % 20].take().unwrap()).collect();
        assert_eq!(taken.len(), 1000);
    }
}
