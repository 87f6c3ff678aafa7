//! Replies to a coordinator of 0.8.0, whose orders come through a relay.

use bytes::Bytes;
use tideline_consensus::Log;
use tideline_model::{NodeId, Snapshot};
use tideline_protocol::Frame;
use tideline_transport::{Network, encode};

/// The node that an order came through.
#[derive(Clone, Copy)]
pub(crate) struct Relay(pub NodeId);

impl Relay {
    pub fn reply(self, network: &dyn Network, coordinator: NodeId, frame: &Frame) {
        network.send(self.0, relayed(network.me(), coordinator, frame));
    }

    /// Fetches missing log entries. Otherwise a replica that is behind would open a connection to the coordinator.
    pub async fn catch_up(self, log: &Log, coordinator: NodeId, needs: Snapshot) {
        if log.cluster_state().position() < needs {
            Box::pin(log.pull_through(self.0, coordinator, needs)).await;
        }
    }
}

pub(crate) fn relayed(from: NodeId, to: NodeId, frame: &Frame) -> Bytes {
    [encode(&Frame::Relayed { from, to, epoch_ms: 0, is_last: false }), encode(frame)].concat().into()
}
