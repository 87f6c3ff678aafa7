//! A shard's queue of writes, in blocks that its copies share.
//!
//! Each commit copies the state of every shard that it touches, on every node. A queue can be long for as long as a
//! replica is away, so that copy must not cost its length.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::{Index, Range};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Backlog, PendingWrite};

const BLOCK_WRITES: usize = 32;

/// Writes in the order of their numbers. It is stored and compared as a plain list.
#[derive(Clone, Debug, Default)]
pub struct WriteQueue {
    /// Each has [`BLOCK_WRITES`] writes.
    blocks: Arc<VecDeque<Arc<[PendingWrite]>>>,
    /// The writes after those, which are fewer.
    newest: Vec<PendingWrite>,
    /// How many of all these have been removed from the front, which are fewer too.
    removed: usize,
    bytes: u64,
}

impl WriteQueue {
    pub fn len(&self) -> usize {
        self.blocks.len() * BLOCK_WRITES + self.newest.len() - self.removed
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn backlog(&self) -> Backlog {
        Backlog { writes: self.len() as u64, bytes: self.bytes }
    }

    pub fn front(&self) -> Option<&PendingWrite> {
        self.iter().next()
    }

    pub fn back(&self) -> Option<&PendingWrite> {
        self.iter().next_back()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &PendingWrite> + ExactSizeIterator {
        self.range(0..self.len())
    }

    pub fn range(
        &self,
        places: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = &PendingWrite> + ExactSizeIterator {
        places.map(|place| &self[place])
    }

    /// The number of writes for which `is_early` holds. They must come before all others.
    pub fn partition_point(&self, is_early: impl Fn(&PendingWrite) -> bool) -> usize {
        let blocks = self.blocks.partition_point(|block| is_early(&block[BLOCK_WRITES - 1]));
        (blocks * BLOCK_WRITES + self.block(blocks).partition_point(is_early)).saturating_sub(self.removed)
    }

    pub(crate) fn push_back(&mut self, write: PendingWrite) {
        self.bytes += write.bytes;
        self.newest.reserve_exact(1);
        self.newest.push(write);
        if self.newest.len() == BLOCK_WRITES {
            Arc::make_mut(&mut self.blocks).push_back(std::mem::take(&mut self.newest).into());
        }
    }

    pub(crate) fn pop_front(&mut self) -> Option<PendingWrite> {
        let write = *self.front()?;
        self.bytes -= write.bytes;
        self.removed += 1;
        if self.is_empty() {
            *self = Self::default();
        } else if self.removed == BLOCK_WRITES {
            Arc::make_mut(&mut self.blocks).pop_front();
            self.removed = 0;
        }
        Some(write)
    }

    fn block(&self, number: usize) -> &[PendingWrite] {
        self.blocks.get(number).map_or(&self.newest, |block| block)
    }
}

impl Index<usize> for WriteQueue {
    type Output = PendingWrite;

    fn index(&self, place: usize) -> &PendingWrite {
        assert!(place < self.len(), "the queue has no write at place {place}");
        let place = place + self.removed;
        &self.block(place / BLOCK_WRITES)[place % BLOCK_WRITES]
    }
}

impl FromIterator<PendingWrite> for WriteQueue {
    fn from_iter<I: IntoIterator<Item = PendingWrite>>(writes: I) -> Self {
        let mut queue = Self::default();
        writes.into_iter().for_each(|write| queue.push_back(write));
        queue
    }
}

impl PartialEq for WriteQueue {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for WriteQueue {}

impl Hash for WriteQueue {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|write| write.hash(state));
    }
}

impl Serialize for WriteQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for WriteQueue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tideline_model::Snapshot;

    use super::*;
    use crate::ChainLink;

    fn write(number: u64) -> PendingWrite {
        let link = ChainLink { number: Snapshot(number), ..ChainLink::default() };
        let (collection_chain, part, ids, patched, restored_at) = Default::default();
        PendingWrite { link, collection_chain, part, bytes: number, ids, patched, restored_at }
    }

    #[test]
    fn a_copy_that_gets_a_write_shares_all_but_the_newest() {
        let queue = WriteQueue::from_iter((1..=10_000).map(write));
        let mut copy = queue.clone();
        copy.push_back(write(10_001));
        let copied = queue.iter().zip(copy.iter()).filter(|(a, b)| !std::ptr::eq(*a, *b));
        assert!(copied.count() < BLOCK_WRITES);
    }

    proptest! {
        #[test]
        fn it_behaves_like_a_plain_queue(steps in prop::collection::vec((0..80u64, 0..80usize), 0..8)) {
            let (mut queue, mut plain, mut last) = (WriteQueue::default(), VecDeque::new(), 0);
            for (added, removed) in steps {
                for number in last + 1..=last + added {
                    queue.push_back(write(number));
                    plain.push_back(write(number));
                }
                last += added;
                for _ in 0..removed {
                    prop_assert_eq!(queue.pop_front(), plain.pop_front());
                }
                prop_assert!(queue.iter().eq(&plain) && queue.back() == plain.back());
                prop_assert_eq!(queue.backlog().bytes, plain.iter().map(|it| it.bytes).sum::<u64>());
                for number in 0..=last {
                    let is_early = |it: &PendingWrite| it.link.number.0 <= number;
                    prop_assert_eq!(queue.partition_point(is_early), plain.partition_point(is_early));
                }
                let stored = tideline_codec::encode(&queue);
                prop_assert_eq!(&stored, &tideline_codec::encode(&plain));
                prop_assert_eq!(&tideline_codec::decode::<WriteQueue>(&stored).unwrap(), &queue);
            }
        }
    }
}
