//! The unit in which search messages cross the network.
//!
//! A frame usually holds one order or one reply (`message`). To save bytes and work it can also stand for many replies
//! (`batch`). Each frame is encoded on its own, so one that fails to decode, such as a cutoff of NaN, is lost without
//! affecting the others.

pub mod batch;
pub mod group;
pub mod message;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Error, Snapshot};

use crate::{AttemptId, Order, Reply, ReplyBatch};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Frame {
    Order(AttemptId, Order),
    Reply(AttemptId, Reply),
    /// The last replies of many shards of one attempt.
    Batch(AttemptId, ReplyBatch),
    /// The node had no memory for this attempt's request, and threw it away unread. That refuses all its
    /// shards.
    RequestRefused(AttemptId, Error),
    /// Encoded frames that share a packet: a coordinator's orders of one tick, or a node's replies. The replies
    /// to a request that came in a bundle may wait for others.
    Bundle(Vec<Bytes>),
    /// From one coordinator to the others.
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
