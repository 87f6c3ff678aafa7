//! What a rolling upgrade from 0.8.0 needs. In a large cluster, the coordinators of that release send their frames
//! through relays. So this node passes such frames on, at once, and replies by the way that an order came.
//!
//! Its own orders always go direct. Until the cluster has version 7 they go one by one, and it delegates no search.
//! Until then the statistics also count what a key's filter hides, so some of them are withheld from that key.

use bytes::Bytes;
use tideline_consensus::Log;
use tideline_model::{Error, Filter, NodeId, Result, Statistics, TextQuery, Version};
use tideline_protocol::{Frame, Multicast, RoundId, Task};
use tideline_transport::{decode, decode_first, encode};

use crate::Searcher;
use crate::coordinator::Coordinator;
use crate::large_frames::Head;
use crate::ticks::{Origin, Relay, relayed};

/// Whether every node understands bundles and delegated searches.
pub(crate) fn is_upgraded(log: &Log) -> bool {
    log.cluster_state().version() >= Version::V7
}

impl Coordinator<'_> {
    /// Whether the statistics may count words that the asker can see in no document. A rerun states none anew.
    pub(crate) fn hides_words(&self, text: &TextQuery) -> bool {
        let leaves_out = || !self.left_out.is_empty() && !is_upgraded(&self.searcher.log);
        text.among.is_none() && !self.is_rerun && (self.access_filter.is_some() || leaves_out())
    }

    /// The statistics of all documents, and which terms the asker can see.
    pub(crate) async fn statistics_with_hidden(
        &self,
        text: &TextQuery,
    ) -> Result<(Statistics, Option<Vec<bool>>)> {
        let mut filter =
            self.access_filter.map(|it| it.validated_filter(&self.collection.schema)).transpose()?;
        self.left_out.narrow(&mut filter);
        let task = Task::StatisticsWithin(text.clone(), filter.unwrap_or(Filter::And(Vec::new())));
        let shares = self.gather::<(Statistics, Vec<bool>)>(&task, self.every_shard()).await?;
        let (mut sums, mut visible) = (Statistics::default(), vec![false; text.terms.len()]);
        for (share, held) in shares.values() {
            sums.add(share);
            visible.iter_mut().zip(held).for_each(|(is_visible, is_held)| *is_visible |= is_held);
        }
        Ok((sums, Some(visible)))
    }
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
