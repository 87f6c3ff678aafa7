//! The unit in which search messages cross the network.
//!
//! A frame usually holds one order or one reply (`message`). To save bytes and work it can also stand for many replies
//! (`batch`) or for orders to many nodes (`multicast`). Each frame is encoded on its own, so one that fails to decode,
//! such as a cutoff of NaN, is lost without affecting the others.

pub mod batch;
pub mod message;
pub mod multicast;

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use crate::{AttemptId, Multicast, Order, Reply, ReplyBatch};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Frame {
    Order(AttemptId, Order),
    Reply(AttemptId, Reply),
    /// The rest of the bytes are an order or a reply that travels through a relay. The relay reads no
    /// further, and sends the same bytes on.
    Relayed {
        from: NodeId,
        to: NodeId,
    },
    /// To a relay, which passes each of the orders on.
    Spread(Multicast),
    /// From a relay: its link to this node broke.
    Unreachable(NodeId),
    /// Several replies.
    Batch(AttemptId, ReplyBatch),
}
