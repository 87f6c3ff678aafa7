//! The best documents that a scan has found, and the highest cutoff that it has obeyed.

use std::cmp::Reverse;

use tideline_index::SegmentView;
use tideline_kernels::prefetch;
use tideline_model::{DocId, RankKey, Score};

const IDS_PREFETCHED: usize = 128;

/// A scored document. Its id is looked up only to break a tie.
#[derive(Clone, Copy)]
pub struct Found {
    pub score: Score,
    pub segment: u32,
    pub ordinal: u32,
}

pub struct Top {
    limit: usize,
    /// Unordered, and trimmed to `limit` whenever it has doubled.
    found: Vec<Found>,
    /// The last document kept by the latest trim. `None` until the limit has withheld one.
    last_kept: Option<RankKey>,
    /// Advice can fall, but what it made the scan skip stays skipped.
    highest_advice: Option<RankKey>,
}

impl Found {
    #[inline]
    pub fn place(self, segments: &[SegmentView]) -> (Score, &str) {
        (self.score, segments[self.segment as usize].id(self.ordinal))
    }

    fn key(self, segments: &[SegmentView]) -> RankKey {
        RankKey { score: self.score, id: self.place(segments).1.into() }
    }
}

impl Top {
    pub fn new(limit: u32) -> Self {
        let before_all = || RankKey { score: Score::new(f32::INFINITY), id: DocId::default() };
        let last_kept = (limit == 0).then(before_all);
        Self { limit: limit as usize, found: Vec::new(), last_kept, highest_advice: None }
    }

    pub fn add(&mut self, found: &[Found], segments: &[SegmentView]) {
        self.found.extend_from_slice(found);
        if self.found.len() > 2 * self.limit {
            self.trim(segments);
        }
    }

    /// The key after which documents may be withheld, given `advice`. The floor will cover it.
    pub fn cutoff(&mut self, advice: Option<RankKey>) -> Option<RankKey> {
        self.highest_advice = higher(self.highest_advice.take(), advice.clone());
        higher(self.last_kept.clone(), advice)
    }

    /// The hits that the last `advice` lets through, each with its segment, and the floor.
    pub fn finish(
        mut self,
        advice: Option<RankKey>,
        segments: &[SegmentView],
    ) -> (Vec<(RankKey, u32)>, Option<RankKey>) {
        self.trim(segments);
        if let Some(cutoff) = self.cutoff(advice) {
            self.found.retain(|found| reaches(&cutoff, found.score, || found.place(segments).1));
        }
        let mut hits = Vec::with_capacity(self.found.len());
        for some in self.found.chunks(IDS_PREFETCHED) {
            let starts = some.iter().map(|found| segments[found.segment as usize].id_bytes(found.ordinal));
            starts.filter_map(<[u8]>::first).for_each(prefetch);
            hits.extend(some.iter().map(|found| (found.key(segments), found.segment)));
        }
        let order = RankKey::order(&hits, |hit| &hit.0);
        let take = |(key, segment): &mut (RankKey, u32)| {
            (RankKey { score: key.score, id: std::mem::take(&mut key.id) }, *segment)
        };
        let hits = order.into_iter().map(|index| take(&mut hits[index])).collect();
        (hits, higher(self.last_kept, self.highest_advice))
    }

    /// Makes the cutoff as high as what was found allows. Ties are common, and an id costs two cache
    /// misses, so only those that tie with the last are looked at.
    pub fn trim(&mut self, segments: &[SegmentView]) {
        if self.found.len() <= self.limit {
            return;
        }
        let least =
            self.found.select_nth_unstable_by_key(self.limit - 1, |found| Reverse(found.score)).1.score;
        let mut tied: Vec<Found> = self.found.iter().copied().filter(|found| found.score == least).collect();
        self.found.truncate(self.limit);
        self.found.retain(|found| found.score != least);
        let room = self.limit - self.found.len();
        let by_rank = |a: &Found, b: &Found| RankKey::compare(a.place(segments), b.place(segments));
        self.last_kept = Some(tied.select_nth_unstable_by(room - 1, by_rank).1.key(segments));
        self.found.extend(&tied[..room]);
    }
}

/// Whether a document ranks at or before `key`.
#[inline]
pub fn reaches<'a>(key: &RankKey, score: Score, id: impl FnOnce() -> &'a str) -> bool {
    if score != key.score {
        return score > key.score;
    }
    RankKey::compare((score, id()), (key.score, key.id.as_str())).is_le()
}

fn higher(a: Option<RankKey>, b: Option<RankKey>) -> Option<RankKey> {
    a.into_iter().chain(b).min()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tideline_host::MemoryDisk;
    use tideline_index::{Settings, Shard, prepare};
    use tideline_model::{Change, Document, Schema, Snapshot};

    use super::*;

    #[test]
    fn no_more_than_twice_the_limit_is_held() {
        let schema = Schema::default();
        let shard =
            Shard::open(Arc::new(MemoryDisk::default()), "shard", schema.clone(), Settings::small()).unwrap();
        let upsert = |id: u32| Change::Upsert(Document { id: id.to_string().into(), ..Document::default() });
        shard.apply(Snapshot(1), prepare(&schema, &Vec::from_iter((0..8).map(upsert)))).unwrap();
        let (view, mut top) = (shard.view(Snapshot(1)), Top::new(3));
        let held = (0..8).map(|ordinal| {
            top.add(&[Found { score: Score::ZERO, segment: 0, ordinal }], view.segments().unwrap());
            top.found.len()
        });
        assert_eq!(Vec::from_iter(held), [1, 2, 3, 4, 5, 6, 3, 4]);
    }
}
