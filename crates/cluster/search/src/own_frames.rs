//! Hands over the frames that a node sends to itself as they are. In a small cluster those are most frames, and
//! encoding and decoding them was a fifteenth of all CPU time.
//!
//! The network delivers a node's own frames at once and on the sender's thread, so nothing else changes.

use std::mem::{replace, take};
use std::sync::Weak;

use tideline_model::{NodeId, RankKey};
use tideline_protocol::{Frame, Reply};
use tideline_transport::encode;

use crate::Searcher;

/// The default one takes no frame.
#[derive(Clone, Default)]
pub(crate) struct OwnFrames(pub Option<(NodeId, Weak<Searcher>)>);

impl OwnFrames {
    /// Gives the frame back unless it is for this node.
    pub fn take(&self, to: NodeId, mut frame: Frame) -> Option<Frame> {
        let own = self.0.as_ref().filter(|(me, _)| *me == to).and_then(|(_, searcher)| searcher.upgrade());
        let Some(searcher) = own else { return Some(frame) };
        let length = counted_bytes(&mut frame);
        searcher.take_own_frame(frame, length);
        None
    }
}

/// The frame's encoded size, by which a search counts what it has received. It is 0 for those that don't count.
fn counted_bytes(frame: &mut Frame) -> usize {
    if let Frame::Order(..) | Frame::Reply(_, Reply::Spent(_)) = frame {
        return 0;
    }
    let Some(hits) = hits_of(frame).map(take) else { return encode(frame).len() };
    let bytes = encode(frame).len() - encoded_bytes(&[]) + encoded_bytes(&hits);
    _ = hits_of(frame).map(|place| replace(place, hits));
    bytes
}

fn hits_of(frame: &mut Frame) -> Option<&mut Vec<RankKey>> {
    match frame {
        Frame::Reply(_, Reply::Hits(_, hits, _) | Reply::Ended(_, hits, _)) => Some(hits),
        _ => None,
    }
}

/// In MessagePack, a number or a length takes one byte if it is `tiny`, and otherwise one more than its own size.
fn encoded_bytes(hits: &[RankKey]) -> usize {
    let head = |value: usize, tiny: usize, may_be_a_byte: bool| match value {
        _ if value < tiny => 1,
        ..0x100 if may_be_a_byte => 2,
        ..0x1_0000 => 3,
        _ => 5,
    };
    let pair = |RankKey { score, id }: &RankKey| {
        1 + head(score.bits() as usize, 128, true) + head(id.as_str().len(), 32, true) + id.as_str().len()
    };
    head(hits.len(), 16, false) + hits.iter().map(pair).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use tideline_model::{Score, ShardId, Snapshot, Statistics};
    use tideline_protocol::{AttemptId, RoundId, ScoringBasis};

    use super::*;

    #[test]
    fn hits_count_with_exactly_the_bytes_that_they_would_take_and_stay_in_their_frame() {
        let attempt = AttemptId { round: RoundId { boot_id: 7, number: 300 }, number: 1 };
        let basis = ScoringBasis::new(Snapshot(9), &Statistics::default());
        let key = |number: usize| RankKey {
            score: Score::new(f32::from_bits(
                [0, 127, 128, 255, 256, 65_535, 65_536, 1 << 30, 3 << 30][number % 9],
            )),
            id: "x".repeat([1, 31, 32, 255, 256][number % 5]).into(),
        };
        for count in [0, 1, 15, 16, 45, 255, 256, 65_535, 65_536] {
            let mut frame =
                Frame::Reply(attempt, Reply::Hits(ShardId(2), (0..count).map(key).collect(), basis));
            let encoded = encode(&frame);
            assert_eq!(counted_bytes(&mut frame), encoded.len(), "{count} hits");
            assert_eq!(encode(&frame), encoded);
        }
    }
}
