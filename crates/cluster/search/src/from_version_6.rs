//! What a rolling upgrade from 0.8.0 needs. In a large cluster, the coordinators of that release send their frames
//! through relays. So this node passes such frames on, at once, and replies by the way that an order came.
//!
//! Its own orders always go direct. Until the cluster has version 7 they go one by one, and it delegates no search.

use bytes::Bytes;
use tideline_consensus::Log;
use tideline_model::{Error, NodeId, Version};
use tideline_protocol::{Frame, Multicast, RoundId};
use tideline_transport::{decode, decode_first, encode};

use crate::Searcher;
use crate::large_frames::Head;
use crate::ticks::{Origin, Relay, relayed};

/// Whether every node understands bundles and delegated searches.
pub(crate) fn is_upgraded(log: &Log) -> bool {
    log.cluster_state().version() >= Version::V7
}

impl Searcher {
    /// Takes a frame that begins with [`Frame::Relayed`].
    pub(crate) fn take_relayed(&self, peer: NodeId, from: NodeId, to: NodeId, bytes: &[u8]) {
        if to != self.network.me() {
            if from == peer {
                self.network.send(to, Bytes::copy_from_slice(bytes));
            }
        } else if let Some(Frame::Order(attempt, order)) =
            decode_first::<Frame>(bytes).and_then(|(_, rest)| decode(rest))
        {
            self.worker.handle_order(through(peer, from), attempt, order);
        }
    }

    pub(crate) fn pass_on(&self, coordinator: NodeId, multicast: Multicast) {
        for (to, attempt, order) in multicast.into_orders() {
            self.network.send(to, relayed(coordinator, to, &Frame::Order(attempt, order)));
        }
    }

    /// Says that there is no memory for a multicast or a relayed frame, which begins with `start`.
    pub(crate) fn refuse_relayed(&self, peer: NodeId, start: &[u8], error: Error) -> Option<()> {
        if let Some(round) = round_of_multicast(start) {
            self.network.send(peer, encode(&Frame::RoundRefused(round, error)));
            return Some(());
        }
        let (Frame::Relayed { from, to, .. }, rest) = decode_first(start)? else { return None };
        match Head::read(rest)? {
            Head::Order(attempt) => {
                self.replies.send(through(peer, from), Frame::RequestRefused(attempt, error))
            }
            Head::Replies(round) => self.network.send(to, encode(&Frame::RoundRefused(round, error))),
        }
        Some(())
    }
}

fn through(relay: NodeId, coordinator: NodeId) -> Origin {
    Origin { relay: Some(Relay(relay)), ..Origin::direct(coordinator) }
}

/// See [`Head::read`].
fn round_of_multicast(start: &[u8]) -> Option<RoundId> {
    let (_, rest) = decode_first::<String>(start.get(1..)?).filter(|(variant, _)| variant == "Spread")?;
    Some(decode_first(decode_first::<String>(rest.get(1..)?)?.1)?.0)
}

#[cfg(test)]
mod tests {
    use tideline_protocol::{AttemptId, Order};

    use super::*;

    #[test]
    fn the_start_of_a_multicast_names_its_round() {
        let round = RoundId { boot_id: u64::MAX, number: 300 };
        let mut multicasts = Vec::new();
        Multicast::add(&mut multicasts, NodeId(1), AttemptId { round, number: 7 }, Order::Probe);
        let bytes = encode(&Frame::Multicast(multicasts.remove(0)));
        assert_eq!(round_of_multicast(&bytes[..bytes.len() - 4]), Some(round));
    }
}
