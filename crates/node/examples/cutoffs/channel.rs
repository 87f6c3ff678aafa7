//! What becomes of search frames between the nodes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use tideline_cutoff::{Frame, Order, Pruning};
use tideline_model::NodeId;
use tideline_wire::{LocalNetwork, Network, NoReply, Service, decode, encode};

#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    /// All of it is spent on the way from the coordinator, since timers count whole milliseconds.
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

pub struct ChannelNetwork {
    pub inner: Arc<LocalNetwork>,
    pub channel: Arc<RwLock<Channel>>,
}

#[async_trait]
impl Network for ChannelNetwork {
    fn me(&self) -> NodeId {
        self.inner.me()
    }

    fn introduce(&self, _: NodeId, _: &str) {}

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply> {
        self.inner.call(to, service, request, timeout).await
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        // Only orders are decoded, so that the hits are not paid for twice.
        let is_order = frame.first() == Some(&0);
        let Some(Frame::Order(attempt, order)) = is_order.then(|| decode(&frame)).flatten() else {
            return self.inner.send(to, frame);
        };
        match (*self.channel.read(), order) {
            (Channel::Unaided, Order::Ask(mut ask)) => {
                if let Pruning::Advised { shards, .. } = &mut ask.pruning {
                    *shards = ask.parts.len() as u32;
                }
                self.inner.send(to, encode(&Frame::Order(attempt, Order::Ask(ask))));
            }
            (Channel::LosesCutoffs, Order::Cutoff(_)) => {}
            (Channel::RoundTrip { ms: ms @ 1.. }, _) => {
                let inner = self.inner.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(ms)).await;
                    inner.send(to, frame);
                });
            }
            _ => self.inner.send(to, frame),
        }
    }
}
