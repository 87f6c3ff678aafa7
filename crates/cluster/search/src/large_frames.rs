//! Reserves a large frame before it arrives, or refuses it.
//!
//! A frame that was merely dropped would be sent again and again. So its first bytes are read to learn
//! which round it belongs to, and that round's coordinator is told.

use tideline_model::{Error, Held, NodeId};
use tideline_protocol::{AttemptId, Frame, RoundId};
use tideline_transport::decode_first;

use crate::Searcher;
use crate::ticks::Origin;

/// A frame is held this many times: as it came, and decoded.
const COPIES: usize = 2;

/// What the start of a [`Frame`] says.
#[derive(Debug, PartialEq)]
pub(crate) enum Head {
    Order(AttemptId),
    Replies(RoundId),
}

impl Head {
    /// Serde reads only whole values. A frame is a map from its variant's name to a list or a map of its
    /// fields, and each of those begins with one byte.
    pub fn read(start: &[u8]) -> Option<Self> {
        let (variant, rest) = decode_first::<String>(start.get(1..)?)?;
        let fields = rest.get(1..)?;
        match variant.as_str() {
            "Order" => Some(Self::Order(decode_first(fields)?.0)),
            "Reply" | "Batch" => Some(Self::Replies(decode_first::<AttemptId>(fields)?.0.round)),
            _ => None,
        }
    }
}

impl Searcher {
    /// Reserves the memory for a frame of `bytes` that begins with `start`, or refuses the frame.
    pub fn room_for_frame(&self, peer: NodeId, start: &[u8], bytes: usize) -> Option<Held> {
        self.reserve_or_refuse(peer, start, bytes.saturating_mul(COPIES))
    }

    pub(crate) fn reserve_or_refuse(&self, peer: NodeId, start: &[u8], bytes: usize) -> Option<Held> {
        if bytes == 0 {
            return Some(Held::default());
        }
        self.env.memory.room_for_searches().hold(bytes).map_err(|error| self.refuse(peer, start, error)).ok()
    }

    fn refuse(&self, peer: NodeId, start: &[u8], error: Error) {
        match Head::read(start) {
            Some(Head::Order(attempt)) => self
                .replies
                .send(Origin::direct(peer), Frame::RequestRefused(attempt, error.for_coordinator())),
            Some(Head::Replies(round)) => self.rounds.no_room(round, error),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tideline_model::ShardId;
    use tideline_protocol::{Order, Reply, ReplyBatch};
    use tideline_transport::encode;

    use super::*;

    #[test]
    fn the_start_of_each_frame_that_can_be_large_names_its_round() {
        let round = RoundId { boot_id: u64::MAX, number: 300 };
        let attempt = AttemptId { round, number: 7 };
        let answer = Bytes::from(vec![0; 1000]);
        for (frame, head) in [
            (Frame::Order(attempt, Order::Probe), Head::Order(attempt)),
            (Frame::Reply(attempt, Reply::Answer(ShardId(1), answer.clone())), Head::Replies(round)),
            (Frame::Batch(attempt, ReplyBatch::Answers(vec![(ShardId(1), answer)])), Head::Replies(round)),
        ] {
            let bytes = encode(&frame);
            assert_eq!(Head::read(&bytes[..bytes.len() - 4]), Some(head));
        }
        assert_eq!(Head::read(&encode(&Frame::Bundle(Vec::new()))), None);
    }
}
