//! The best documents that a scan has found, and the highest cutoff that it has obeyed.

use tideline_model::{DocId, Qualifier, RankKey, Score};

use crate::shards::{Segments, Shards};

const IDS_AT_ONCE: usize = 128;
const HITS_A_SAMPLE: usize = 251;
/// While keys are sorted, each is held twice, beside its place in the order.
const SORTED_KEY_BYTES: usize = 3 * size_of::<RankKey>();

/// A scored document. Its id is looked up only to break a tie.
#[derive(Clone, Copy)]
pub struct Found {
    pub score: Score,
    pub segment: u32,
    pub ordinal: u32,
}

pub struct Top {
    limit: usize,
    /// Mostly in the order of the scan, and trimmed to `limit` whenever it has doubled.
    found: Vec<Found>,
    /// The last document kept by the latest trim. `None` until the limit has withheld one.
    last_kept: Option<RankKey>,
    /// Advice can fall, but what it made the scan skip stays skipped.
    highest_advice: Option<RankKey>,
}

impl Found {
    #[inline]
    fn id(self, segments: &Segments) -> (Qualifier, &str) {
        segments.id(self.segment, self.ordinal)
    }

    fn key(self, segments: &Segments) -> RankKey {
        let (qualifier, id) = self.id(segments);
        RankKey { score: self.score, id: (*qualifier.qualify(id)).into() }
    }
}

impl Top {
    pub fn new(limit: u32) -> Self {
        let before_all = || RankKey { score: Score::new(f32::INFINITY), id: DocId::default() };
        let last_kept = (limit == 0).then(before_all);
        Self { limit: limit as usize, found: Vec::new(), last_kept, highest_advice: None }
    }

    pub fn add(&mut self, found: &[Found], segments: &Segments) {
        if self.found.is_empty() && !found.is_empty() {
            self.found.reserve(2 * (self.limit + found.len()));
        }
        self.found.extend_from_slice(found);
        if self.found.len() > 2 * self.limit {
            self.trim(segments);
        }
    }

    pub fn scores(&self) -> impl Iterator<Item = Score> {
        self.found.iter().map(|found| found.score)
    }

    /// The key after which documents may be withheld, given `advice`. The floor will cover it.
    pub fn cutoff(&mut self, advice: Option<RankKey>) -> Option<RankKey> {
        self.highest_advice = higher(self.highest_advice.take(), advice.clone());
        higher(self.last_kept.clone(), advice)
    }

    /// About how much memory [`Self::finish`] takes. Only a sample of the ids is looked up.
    pub fn bytes_to_finish(&self, segments: &Segments) -> usize {
        let sample = self.found.chunks_exact(HITS_A_SAMPLE).map(|some| some[0].id(segments).1.len());
        let samples = sample.len().max(1);
        // A short id lies within its key, and the allocator rounds a long one up.
        let id_bytes = sample.filter(|&length| length > size_of::<DocId>()).sum::<usize>() / samples * 9 / 8;
        self.found.len().min(self.limit) * (SORTED_KEY_BYTES + id_bytes)
    }

    /// Each shard's hits that the last `advice` lets through, and the floor.
    pub fn finish(
        &mut self,
        advice: Option<RankKey>,
        shards: &Shards,
        segments: &Segments,
    ) -> (Vec<Vec<RankKey>>, Option<RankKey>) {
        self.trim(segments);
        if let Some(advice) = &advice {
            self.found.retain(|found| reaches(advice, found.score, || found.id(segments)));
        }
        let usual = self.found.len().div_ceil(shards.views.len().max(1));
        let mut hits = Vec::from_iter(shards.views.iter().map(|_| Vec::with_capacity(usual + usual / 8)));
        for run in self.found.chunk_by(|a, b| a.segment == b.segment) {
            let segment = &segments[run[0].segment as usize];
            let qualifier = segments.qualifier(run[0].segment);
            let key = |(found, id): (&Found, &str)| RankKey {
                score: found.score,
                id: (*qualifier.qualify(id)).into(),
            };
            let keys = &mut hits[shards.owner(run[0].segment)];
            for some in run.chunks(IDS_AT_ONCE) {
                let ids = segment.ids(some.iter().map(|found| found.ordinal));
                keys.extend(some.iter().zip(ids).map(key));
            }
        }
        let hits = hits.into_iter().map(RankKey::sorted).collect();
        (hits, higher(self.last_kept.take(), higher(self.highest_advice.take(), advice)))
    }

    /// After [`Self::finish`], its hits in any order.
    pub fn found(&mut self) -> &mut [Found] {
        &mut self.found
    }

    /// Makes the cutoff as high as what was found allows. Ties are common, and an id costs two cache
    /// misses, so only those that tie with the last are looked at.
    pub fn trim(&mut self, segments: &Segments) {
        if self.found.len() <= self.limit {
            return;
        }
        let mut places = Vec::from_iter(self.found.iter().map(|found| found.score.descending()));
        let last = *places.select_nth_unstable(self.limit - 1).1;
        let mut kept = 0;
        let mut tied = Vec::new();
        // Half are kept, so a branch would be guessed wrong half the time.
        for index in 0..self.found.len() {
            let found = self.found[index];
            self.found[kept] = found;
            kept += usize::from(found.score.descending() < last);
            if found.score.descending() == last {
                tied.push((found.id(segments), found));
            }
        }
        self.found.truncate(kept);
        let room = self.limit - kept;
        let (_, last_kept) = *tied.select_nth_unstable_by(room - 1, |a, b| a.0.cmp(&b.0)).1;
        self.last_kept = Some(last_kept.key(segments));
        self.found.extend(tied[..room].iter().map(|&(_, found)| found));
    }
}

/// Whether a document ranks at or before `key`.
#[inline]
pub fn reaches<'a>(key: &RankKey, score: Score, id: impl FnOnce() -> (Qualifier, &'a str)) -> bool {
    if score != key.score {
        return score > key.score;
    }
    let (qualifier, id) = id();
    id <= qualifier.own_bound(key.id.as_str())
}

fn higher(a: Option<RankKey>, b: Option<RankKey>) -> Option<RankKey> {
    a.into_iter().chain(b).min()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tideline_index::{Settings, ShardStore, prepare};
    use tideline_model::{Change, Document, Schema, Snapshot};
    use tideline_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn no_more_than_twice_the_limit_is_held() {
        let schema = Schema::default();
        let shard =
            ShardStore::open(Arc::new(MemoryDisk::default()), "shard", schema.clone(), Settings::small())
                .unwrap();
        let upsert = |id: u32| Change::Upsert(Document { id: id.to_string().into(), ..Document::default() });
        shard.apply(Snapshot(1), prepare(&schema, &Vec::from_iter((0..8).map(upsert)))).unwrap();
        let segments = Segments::of(&[shard.view(Snapshot(1))]).unwrap();
        let mut top = Top::new(3);
        let held = (0..8).map(|ordinal| {
            top.add(&[Found { score: Score::ZERO, segment: 0, ordinal }], &segments);
            top.found.len()
        });
        assert_eq!(Vec::from_iter(held), [1, 2, 3, 4, 5, 6, 3, 4]);
    }
}
