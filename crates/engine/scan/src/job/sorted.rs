//! Scans a slice for a listing that is sorted by an attribute, or drawn as a sample.
//!
//! Every score is 0, so no cutoff arises from the scores that nodes report. The scan withholds only
//! what its limit leaves no room for, and its floor is the last document that it kept.

use parking_lot::Mutex;
use tideline_index::SortedPage;
use tideline_model::{DocId, Error, Held, RankKey, Result, Room, Sort, SortKey, Value};

use super::Job;
use crate::plan::Slice;

/// A value is held once as it is, and then in hex, both as a rank key and in a frame.
const COPIES: usize = 4;

/// The first documents that a job has found so far.
#[derive(Default)]
pub struct SortedTop {
    /// Trimmed to the limit whenever it has doubled.
    found: Vec<Candidate>,
    /// Of the values in `found`.
    bytes: usize,
    /// The first candidates alone took too many bytes, so the job will fail.
    is_too_large: bool,
    held: Held,
    /// There was no memory for a candidate, so the job will fail.
    shortage: Option<Error>,
    /// The first document that a trim dropped. Nothing that comes after it can be among the first.
    first_dropped: Option<Candidate>,
}

struct Candidate {
    value: Option<Vec<u8>>,
    id: DocId,
    /// The place of its shard among the job's.
    shard: usize,
}

impl Candidate {
    fn key(&self) -> SortKey<'_> {
        SortKey { value: self.value.as_deref(), id: self.id.as_str() }
    }
}

/// Returns the number of matches.
pub fn scan(job: &Job, sort: &Sort, slice: &Slice, top: &Mutex<SortedTop>) -> Result<u64> {
    let segment = &job.segments()[slice.segment as usize];
    let shard = job.shards.owner(slice.segment);
    let limit = job.query.limit as usize;
    let after = job.query.after.as_ref().map(|after| sort.parse(after)).transpose()?;
    let qualifier = job.segments().qualifier(slice.segment);
    let after = after
        .as_ref()
        .map(|(value, id)| SortKey { value: value.as_deref(), id: qualifier.own_bound(id.as_str()) });
    let offer = |top: &mut SortedTop, key: SortKey| {
        top.offer(sort, limit, SortKey { id: &qualifier.qualify(key.id), ..key }, shard);
    };
    match sort {
        &Sort::By { ref attribute, descending } => {
            // One more than the limit, so that a trim shows whether anything was withheld.
            let page = SortedPage { attribute, descending, after, limit: limit + 1 };
            segment.first_sorted(page, &slice.passing, |key| offer(&mut top.lock(), key))?;
        }
        Sort::Sample(seed) => {
            let ids = slice.passing.iter().map(|ordinal| segment.id(ordinal));
            let drawn: Vec<_> = ids.map(|id| (Sort::sample_digest(seed, id), id)).collect();
            let keys = drawn.iter().map(|(digest, id)| SortKey { value: Some(digest), id });
            let mut top = top.lock();
            for key in keys.filter(|&key| after.is_none_or(|after| sort.compare(key, after).is_gt())) {
                offer(&mut top, key);
            }
        }
    }
    let top = top.lock();
    let failure = top.is_too_large.then(|| Error::too_many_values("k")).or_else(|| top.shortage.clone());
    failure.map_or(Ok(slice.documents.into()), Err)
}

impl SortedTop {
    pub fn within(room: &Room) -> Self {
        Self { held: room.held(), ..Self::default() }
    }

    /// The hits of each of so many `shards`, in order, and the floor.
    pub fn finish(mut self, sort: &Sort, limit: u32, shards: usize) -> (Vec<Vec<RankKey>>, Option<RankKey>) {
        self.trim(sort, limit as usize);
        self.found.sort_unstable_by(|a, b| sort.compare(a.key(), b.key()));
        let mut hits = vec![Vec::new(); shards];
        self.found.iter().for_each(|found| hits[found.shard].push(sort.rank_key(found.key())));
        // With a limit of 0 nothing is kept, and the empty id comes before every key.
        let before_all = || RankKey { score: Default::default(), id: DocId::default() };
        let last_kept = self.found.last().map_or_else(before_all, |last| sort.rank_key(last.key()));
        (hits, self.first_dropped.map(|_| last_kept))
    }

    fn offer(&mut self, sort: &Sort, limit: usize, key: SortKey, shard: usize) {
        let is_beaten = |dropped: &Candidate| sort.compare(key, dropped.key()).is_gt();
        if self.is_too_large || self.shortage.is_some() || self.first_dropped.as_ref().is_some_and(is_beaten)
        {
            return;
        }
        let bytes = self.bytes + key.value.map_or(0, <[u8]>::len);
        if let Err(error) = self.held.grow_to(COPIES * bytes) {
            self.shortage = Some(error);
            return;
        }
        self.found.push(Candidate { value: key.value.map(<[u8]>::to_vec), id: key.id.into(), shard });
        self.bytes = bytes;
        if self.found.len() > 2 * limit || self.bytes > Value::MAX_RETURNED_BYTES {
            self.trim(sort, limit);
            self.bytes = self.found.iter().flat_map(|found| &found.value).map(Vec::len).sum();
            self.is_too_large = self.bytes > Value::MAX_RETURNED_BYTES;
        }
    }

    fn trim(&mut self, sort: &Sort, limit: usize) {
        if self.found.len() > limit {
            self.found.select_nth_unstable_by(limit, |a, b| sort.compare(a.key(), b.key()));
            self.first_dropped = self.found.drain(limit..).next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(top: &mut SortedTop, limit: usize, value: &[u8]) {
        let sort = Sort::By { attribute: "any".into(), descending: false };
        top.offer(&sort, limit, SortKey { value: Some(value), id: "d" }, 0);
    }

    #[test]
    fn the_candidates_are_trimmed_to_the_limit_once_they_are_more_than_twice_as_many() {
        let mut top = SortedTop::within(&Room::without_limit());
        let held = (1..=8).rev().map(|value| {
            offer(&mut top, 3, &[value]);
            top.found.len()
        });
        assert_eq!(Vec::from_iter(held), [1, 2, 3, 4, 5, 6, 3, 4]);
        offer(&mut top, 3, &[9]);
        assert_eq!(top.found.len(), 4, "it comes after one that was dropped");
    }

    #[test]
    fn a_job_fails_only_if_its_first_candidates_alone_take_too_many_bytes() {
        let half = vec![0; Value::MAX_RETURNED_BYTES / 2];
        for (limit, is_too_large) in [(2, false), (3, true)] {
            let mut top = SortedTop::within(&Room::without_limit());
            (0..3).for_each(|_| offer(&mut top, limit, &half));
            assert_eq!((top.found.len(), top.is_too_large), (limit, is_too_large));
        }
    }
}
