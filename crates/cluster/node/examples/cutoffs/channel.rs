//! The ways in which this example delays or drops search frames, to show what cutoffs save.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tideline_model::{NodeId, Query, RankKey, Score};
use tideline_protocol::{Frame, Order, Pruning, Task};
use tideline_transport::{LocalNetwork, Network, decode, encode};

#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    /// Delays each round trip. The whole delay is spent on the way from the coordinator, because timers count
    /// whole milliseconds.
    RoundTrip {
        ms: u64,
    },
    LosesCutoffs,
    /// The nodes report nothing, and have only their quotas.
    Quotas,
    /// The request carries the score of the answer's last hit.
    Final,
    /// Each node is told that it has the whole corpus, so it keeps k hits and reports nothing.
    Unaided,
}

/// The validated queries that are being run, each with the score of its k-th hit.
pub type FinalCutoffs = Vec<(Query, Score)>;

impl Channel {
    pub const PLAIN: Channel = Self::RoundTrip { ms: 0 };
    pub const ALL: [Channel; 6] = [
        Self::PLAIN,
        Self::RoundTrip { ms: 20 },
        Self::Final,
        Self::LosesCutoffs,
        Self::Quotas,
        Self::Unaided,
    ];

    pub fn carry(self, network: &Arc<LocalNetwork>, to: NodeId, frame: Bytes, finals: &FinalCutoffs) {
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
            // A guessed score can't be compared with the final cutoff.
            (Channel::Quotas | Channel::Final, Order::Ask(mut ask)) if ask.scoring.is_none() => {
                if let Pruning::Advised { cutoff, is_streamed, .. } = &mut ask.pruning
                    && let Some(Task::Scan(query)) = decode(&ask.task)
                {
                    let query = Query::Ranked(query.ranking);
                    let known = finals.iter().find(|it| self == Channel::Final && it.0 == query);
                    (*cutoff, *is_streamed) = (known.map(|it| RankKey::just_below(it.1)), false);
                }
                network.send(to, encode(&Frame::Order(attempt, Order::Ask(ask))));
            }
            (Channel::LosesCutoffs, Order::Cutoff(_) | Order::LastCutoff(_)) => {}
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
            Self::Quotas => write!(out, "quotas"),
            Self::Final => write!(out, "final cutoff"),
            Self::Unaided => write!(out, "no quota or cutoff"),
        }
    }
}
