//! The best documents that a scan has found, and the highest cutoff that it has obeyed.

use std::cmp::Ordering;

use tideline_index::SegmentView;
use tideline_model::{DocId, RankKey, Score};

/// A scored document. Its id is looked up only to break a tie.
#[derive(Clone, Copy)]
pub struct Found {
    pub score: Score,
    pub segment: u32,
    pub ordinal: u32,
}

pub struct Top {
    limit: usize,
    /// Unordered, and trimmed to `limit` whenever it has grown by half.
    found: Vec<Found>,
    /// The last document kept by the latest trim. `None` until the limit has withheld one.
    last_kept: Option<RankKey>,
    /// Advice can fall, but what it made the scan skip stays skipped.
    highest_advice: Option<RankKey>,
}

impl Found {
    pub fn place(self, segments: &[SegmentView]) -> (Score, &str) {
        (self.score, segments[self.segment as usize].id(self.ordinal))
    }

    fn key(self, segments: &[SegmentView]) -> RankKey {
        RankKey { score: self.score, id: self.place(segments).1.into() }
    }

    fn compare(self, other: Self, segments: &[SegmentView]) -> Ordering {
        if self.score != other.score {
            return other.score.cmp(&self.score);
        }
        RankKey::compare(self.place(segments), other.place(segments))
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
        if self.found.len() > self.limit + self.limit / 2 {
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
        // A loop of its own, so that the cache misses overlap.
        let mut places: Vec<_> =
            self.found.iter().map(|found| (found.place(segments), found.segment)).collect();
        places.sort_unstable_by(|a, b| RankKey::compare(a.0, b.0));
        let hits =
            places.into_iter().map(|((score, id), segment)| (RankKey { score, id: id.into() }, segment));
        (hits.collect(), higher(self.last_kept, self.highest_advice))
    }

    /// Makes the cutoff as high as what was found allows.
    pub fn trim(&mut self, segments: &[SegmentView]) {
        if self.found.len() > self.limit {
            let (_, last, _) =
                self.found.select_nth_unstable_by(self.limit - 1, |a, b| a.compare(*b, segments));
            self.last_kept = Some(last.key(segments));
            self.found.truncate(self.limit);
        }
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
