//! The ways in which this example delays or drops search frames, to show what cutoffs save.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tideline_model::NodeId;
use tideline_protocol::{Frame, Order, Pruning};
use tideline_transport::{LocalNetwork, Network, decode, encode};

#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    /// Delays each round trip. The whole delay is spent on the way from the coordinator, because timers count
    /// whole milliseconds.
    RoundTrip {
        ms: u64,
    },
    LosesCutoffs,
    /// Each node is told that it has the whole corpus, so it keeps k hits and reports nothing.
    Unaided,
}

impl Channel {
    pub const PLAIN: Channel = Self::RoundTrip { ms: 0 };
    pub const ALL: [Channel; 5] = [
        Self::PLAIN,
        Self::RoundTrip { ms: 1 },
        Self::RoundTrip { ms: 20 },
        Self::LosesCutoffs,
        Self::Unaided,
    ];

    pub fn carry(self, network: &Arc<LocalNetwork>, to: NodeId, frame: Bytes) {
        // Only orders are decoded, so that the cost of decoding hits is not measured twice. The name of a
        // frame's variant starts at its third byte.
        let is_order = frame.get(2..).is_some_and(|rest| rest.starts_with(b"Order"));
        let Some(Frame::Order(attempt, order)) = is_order.then(|| decode(&frame)).flatten() else {
            return network.send(to, frame);
        };
        match (self, order) {
            (Channel::Unaided, Order::Ask(mut ask)) => {
                if let Pruning::Advised { shards, .. } = &mut ask.pruning {
                    *shards = ask.shard_requests.len() as u32;
                }
                network.send(to, encode(&Frame::Order(attempt, Order::Ask(ask))));
            }
            (Channel::LosesCutoffs, Order::Cutoff(_)) => {}
            (Channel::RoundTrip { ms: ms @ 1.. }, _) => {
                let network = network.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(ms)).await;
                    network.send(to, frame);
                });
            }
            _ => network.send(to, frame),
        }
    }
}

impl std::fmt::Display for Channel {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::RoundTrip { ms } => write!(out, "{ms} ms"),
            Self::LosesCutoffs => write!(out, "cutoffs lost"),
            Self::Unaided => write!(out, "no quota or cutoff"),
        }
    }
}
