//! Packs the last replies of many shards of one attempt into one frame.
//!
//! This only saves bytes and work. The coordinator unpacks the frame into exactly the replies that it stands
//! for, so to the protocol they are frames that arrive together or are lost together.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{RankKey, ShardId, Statistics};

use crate::{AttemptId, Ending, Frame, Guess, Reply, ScoringBasis};

/// Fewer replies than this are sent as separate frames, since batching them would save next to nothing.
const LEAST_BATCHED: usize = 8;

/// The last replies of several shards: either the endings of a scan, or the answers to another task.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplyBatch {
    /// The endings of shards that have the same basis and floor, each with all of its hits.
    Endings {
        basis: ScoringBasis,
        floor: Option<RankKey>,
        shards: Vec<ShardEnding>,
        /// The guess of all of them, with the counts of each in turn.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        guess: Option<Box<Guess>>,
    },
    Answers(Vec<(ShardId, Bytes)>),
}

/// One shard's ending: the shard, its hits, its count, and then the `documents`, `tokens`, `related` and
/// `holding` of its share of the statistics. It is a tuple because field names would take more bytes than the values.
type ShardEnding = (ShardId, Vec<RankKey>, Option<u64>, u64, u64, u64, Vec<u64>);

impl ReplyBatch {
    /// How many hits it holds.
    pub fn hits(&self) -> usize {
        match self {
            Self::Endings { shards, .. } => shards.iter().map(|ending| ending.1.len()).sum(),
            Self::Answers(_) => 0,
        }
    }

    /// Turns replies into frames, keeping their order. A batch holds at most `page` replies, and at most as
    /// many hits. The size of an answer is not looked at, so callers should pass only small ones.
    pub fn pack(attempt: AttemptId, replies: Vec<Reply>, page: usize) -> Vec<Frame> {
        if replies.len() < LEAST_BATCHED {
            return replies.into_iter().map(|reply| Frame::Reply(attempt, reply)).collect();
        }
        Self::pack_all(attempt, replies, page)
    }

    /// Like [`Self::pack`], however few the replies are. That pays if they share a packet anyway.
    pub fn pack_all(attempt: AttemptId, replies: Vec<Reply>, page: usize) -> Vec<Frame> {
        let mut frames = Vec::new();
        let mut size = 0;
        for reply in replies {
            let own_size = if let Reply::Ended(_, hits, _) = &reply { hits.len().max(1) } else { 1 };
            let has_room = size + own_size <= page;
            let is_joining = matches!(frames.last(), Some(Frame::Batch(_, open)) if has_room && open.fits(attempt, &reply));
            if !is_joining {
                size = 0;
                frames
                    .extend(ReplyBatch::empty_for(attempt, &reply).map(|batch| Frame::Batch(attempt, batch)));
            }
            match frames.last_mut() {
                Some(Frame::Batch(_, open)) if open.fits(attempt, &reply) => open.push(reply),
                _ => frames.push(Frame::Reply(attempt, reply)),
            }
            size += own_size;
        }
        frames
    }

    /// Hands each of the packed replies to `take`, in their original order.
    pub fn unpack(self, attempt: AttemptId, mut take: impl FnMut(Reply)) {
        match self {
            ReplyBatch::Answers(answers) => {
                answers.into_iter().for_each(|(shard, answer)| take(Reply::Answer(shard, answer)));
            }
            ReplyBatch::Endings { basis, floor, shards, guess } => {
                let mut counts = guess.iter().flat_map(|guess| &guess.counts).copied();
                for (shard, hits, count, documents, tokens, related, holding) in shards {
                    let guess = guess.as_ref().map(|all| {
                        let counts = counts.by_ref().take(all.counts_of(hits.len())).collect();
                        Box::new(Guess { statistics: all.statistics.clone(), counts })
                    });
                    let share = Statistics { documents, tokens, holding, related };
                    let ending = Ending {
                        attempt,
                        basis,
                        share,
                        floor: floor.clone(),
                        hits: hits.len() as u32,
                        count,
                        guess,
                    };
                    take(Reply::Ended(shard, hits, ending));
                }
            }
        }
    }

    /// Returns an empty batch that `reply` fits, or `None` if it must travel alone.
    fn empty_for(attempt: AttemptId, reply: &Reply) -> Option<Self> {
        let batch = match reply {
            Reply::Ended(.., Ending { basis, floor, guess, .. }) => {
                let empty = |own: &Guess| Guess { statistics: own.statistics.clone(), ..Guess::default() };
                let guess = guess.as_deref().map(empty).map(Box::new);
                ReplyBatch::Endings { basis: *basis, floor: floor.clone(), shards: Vec::new(), guess }
            }
            _ => ReplyBatch::Answers(Vec::new()),
        };
        batch.fits(attempt, reply).then_some(batch)
    }

    /// Whether `reply` can join this batch, which it can only if unpacking would give it back unchanged.
    fn fits(&self, attempt: AttemptId, reply: &Reply) -> bool {
        match (self, reply) {
            (ReplyBatch::Answers(_), Reply::Answer(..)) => true,
            (ReplyBatch::Endings { basis, floor, guess, .. }, Reply::Ended(_, hits, ending)) => {
                ending.attempt == attempt
                    && ending.basis == *basis
                    && ending.floor == *floor
                    && ending.hits as usize == hits.len()
                    && ending.guess.as_ref().map(|own| (&own.statistics, own.counts.len()))
                        == guess.as_ref().map(|all| (&all.statistics, all.counts_of(hits.len())))
            }
            _ => false,
        }
    }

    fn push(&mut self, reply: Reply) {
        match (self, reply) {
            (ReplyBatch::Answers(answers), Reply::Answer(shard, answer)) => answers.push((shard, answer)),
            (ReplyBatch::Endings { shards, guess: all, .. }, Reply::Ended(shard, hits, ending)) => {
                let Ending { share, count, guess, .. } = ending;
                if let Some((all, own)) = all.as_mut().zip(guess) {
                    all.counts.extend(own.counts);
                }
                let Statistics { documents, tokens, holding, related } = share;
                shards.push((shard, hits, count, documents, tokens, related, holding));
            }
            _ => unreachable!("the reply fits"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tideline_model::{Score, Snapshot};

    use super::*;

    fn key(score: u8) -> RankKey {
        RankKey { score: Score::new(score.into()), id: "a".into() }
    }

    /// Most are endings that are alike. Each of the others differs in one way.
    fn reply((shard, (kind, hits)): (u32, (u8, u8))) -> Reply {
        let ending = Ending {
            attempt: AttemptId { number: (kind == 0).into(), ..AttemptId::default() },
            basis: ScoringBasis { snapshot: Snapshot((kind == 1).into()), ..ScoringBasis::default() },
            share: Statistics { documents: 1, tokens: 2, holding: vec![shard.into()], related: 3 },
            floor: (kind != 2).then(|| key(0)),
            hits: u32::from(hits) + u32::from(kind == 3),
            count: Some(4),
            guess: (kind >= 18).then(|| {
                let statistics = Statistics { documents: (kind == 18).into(), ..Statistics::default() };
                let counts = vec![shard; usize::from(hits) + usize::from(kind == 19)];
                Box::new(Guess { statistics, counts })
            }),
        };
        match kind {
            4 => Reply::Hits(ShardId(shard), vec![key(1)], ending.basis),
            5..8 => Reply::Answer(ShardId(shard), vec![hits].into()),
            _ => Reply::Ended(ShardId(shard), (0..hits).map(key).collect(), ending),
        }
    }

    proptest! {
            #[test]
            fn unpacking_gives_what_was_packed(choices in vec((0..30u8, 0..5u8), 0..40), page in 4..20usize) {
                let attempt = AttemptId::default();
    let replies = Vec::from_iter((0..).zip(choices).map(reply));
                let mut unpacked = Vec::new();
                for frame in ReplyBatch::pack(attempt, replies.clone(), page) {
                    match frame {
                        Frame::Reply(_, reply) => unpacked.push(reply),
                        Frame::Batch(attempt, batch) => {
                            if let ReplyBatch::Endings { shards, .. } = &batch {
                                prop_assert!(shards.iter().map(|it| it.1.len().max(1)).sum::<usize>() <= page);
                            }
                            batch.unpack(attempt, |reply| unpacked.push(reply));
                        }
                        other => unreachable!("{other:?}"),
                    }
                }
                prop_assert_eq!(unpacked, replies);
            }
        }

    #[test]
    fn endings_that_are_alike_take_one_frame() {
        let replies = (0..400).map(|shard| reply((shard, (9, 1)))).collect();
        assert_eq!(ReplyBatch::pack(AttemptId::default(), replies, 1024).len(), 1);
    }
}
