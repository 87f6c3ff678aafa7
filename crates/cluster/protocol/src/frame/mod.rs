//! The unit in which search messages cross the network.
//!
//! A frame usually holds one order or one reply (`message`). To save bytes and work it can also stand for many replies
//! (`batch`) or for orders to many nodes (`multicast`). Each frame is encoded on its own, so one that fails to decode,
//! such as a cutoff of NaN, is lost without affecting the others.
//!
//! Only coordinators of release 0.8.0 use relays and multicasts. See `from_version_6` in `tideline-search`.

pub mod batch;
pub mod group;
pub mod message;
pub mod multicast;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Error, NodeId, Snapshot};

use crate::{AttemptId, Multicast, Order, Reply, ReplyBatch, RoundId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Frame {
    Order(AttemptId, Order),
    Reply(AttemptId, Reply),
    /// The header of a frame that travels through a relay. The bytes after it are the order or the reply. The
    /// relay reads no further, and sends the same bytes on.
    Relayed {
        from: NodeId,
        to: NodeId,
        /// That of the attempt's [`Multicast`], if the frame may wait.
        #[serde(default, skip_serializing_if = "multicast::is_zero")]
        epoch_ms: u8,
        /// The relay need not wait for more from this node.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_last: bool,
    },
    /// Sent to a relay, which passes each of the orders on to its node.
    #[serde(rename = "Spread")]
    Multicast(Multicast),
    /// From a relay: its connection to this node has broken.
    Unreachable(NodeId),
    /// The last replies of many shards of one attempt.
    Batch(AttemptId, ReplyBatch),
    /// The node had no memory for this attempt's request, and threw it away unread. That refuses all its
    /// shards.
    RequestRefused(AttemptId, Error),
    /// A relay had no memory for a frame of this round, which therefore fails.
    RoundRefused(RoundId, Error),
    /// Encoded frames that share a packet: a coordinator's orders of one tick, or a node's replies. The replies
    /// to a request that came in a bundle may wait for others. It needs cluster version 7.
    Bundle(Vec<Bytes>),
    /// From one coordinator to the others. It needs cluster version 7.
    Rota(Rota),
}

/// Advice on which replicas should scan a collection's shards. No answer depends on it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rota {
    pub collection: CollectionId,
    /// The position that last changed any shard's replicas.
    pub placed_at: Snapshot,
    pub edition: u64,
    /// For each replica of each shard in turn, how many eighths of the shard's scans are its.
    pub pieces: Bytes,
}
