//! Reserves loopback ports that stay free while a node is down.
//!
//! A port from `bind(0)` would not stay free, because the kernel assigns ports from the same range
//! to outgoing connections. So ports are chosen below that range. To keep different launchers from
//! choosing the same one, each binds the *UDP* port of the same number. That acts as a machine-wide
//! lock, which disappears when its holder dies.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Context, Result};

use crate::Site;

/// These are all below the ephemeral ports, which start at 32,768 on Linux and higher on other
/// systems.
const PORTS: Range<u16> = 10_000..32_000;
const MAX_TRIES: usize = 10_000;

/// A pair of ports: an even one for HTTP, and the next one for other nodes.
pub(crate) struct Reservation {
    first: u16,
    _lock: UdpSocket,
}

impl Reservation {
    pub fn any() -> Result<Self> {
        let mut tries = (0..MAX_TRIES).filter_map(|_| Self::at(rand::random_range(PORTS) & !1));
        tries.next().context("no loopback port is free")
    }

    /// Reserves `wish` if it is free, and otherwise any port.
    pub fn preferring(wish: Option<u16>) -> Result<Self> {
        wish.and_then(Self::at).map_or_else(Self::any, Ok)
    }

    pub fn at(first: u16) -> Option<Self> {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        (is_free(first) && is_free(first + 1)).then_some(Self { first, _lock: lock })
    }

    /// The site of a node with these ports, which is one of `nodes` nodes on this machine.
    pub fn site(&self, nodes: usize) -> Site {
        // With more threads than cores, work would queue in the operating system and not in the nodes'
        // schedulers, and threads would evict each other's data from the caches.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = NonZeroUsize::new(cores.div_ceil(nodes).max(cores.min(2)));
        let host = Ipv4Addr::LOCALHOST.to_string();
        Site { host, http_port: self.first, peer_port: self.first + 1, zone: String::new(), threads }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_given_to_no_one_else_though_nothing_listens() {
        let reservation = Reservation::any().unwrap();
        assert!(Reservation::at(reservation.first).is_none());
        TcpListener::bind((Ipv4Addr::LOCALHOST, reservation.first)).unwrap();
    }
}
