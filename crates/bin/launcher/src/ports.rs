//! Loopback ports that stay free while a node is down.
//!
//! A port from `bind(0)` would not: the kernel hands the same range to outgoing connections. So
//! ports come from below that range. Launchers keep out of each other's way by holding the *UDP*
//! port of the same number, a machine-wide lock that leaves nothing behind when its holder dies.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Context, Result};

use crate::Site;

/// Linux's ephemeral ports start at 32,768, and other systems' later.
const PORTS: Range<u16> = 10_000..32_000;
const MAX_TRIES: usize = 10_000;

/// An even port for HTTP and the next one for peers.
pub(crate) struct Reservation {
    first: u16,
    _lock: UdpSocket,
}

impl Reservation {
    pub fn any() -> Result<Self> {
        let mut tries = (0..MAX_TRIES).filter_map(|_| Self::at(rand::random_range(PORTS) & !1));
        tries.next().context("no loopback port is free")
    }

    /// `wish` if that is free.
    pub fn preferring(wish: Option<u16>) -> Result<Self> {
        wish.and_then(Self::at).map_or_else(Self::any, Ok)
    }

    pub fn at(first: u16) -> Option<Self> {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        (is_free(first) && is_free(first + 1)).then_some(Self { first, _lock: lock })
    }

    /// For one of `nodes` nodes on this machine.
    pub fn site(&self, nodes: usize) -> Site {
        // Twice an even share of the cores, since the nodes are seldom all busy at once.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = NonZeroUsize::new((2 * cores).div_ceil(nodes).min(cores));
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
