//! Says what the text scores of a scan's hits are made of, so that another node can compute them with other statistics.

use std::cmp::Reverse;

use tideline_model::Result;

use super::Job;
use crate::top::Found;

impl Job {
    /// For each shard, and each of its `hits` from the best on: the length, and then how often it holds each term.
    pub(super) fn term_counts(&self, hits: &mut [Found]) -> Result<Vec<Vec<u32>>> {
        let (segments, width) = (self.shards.segments()?, 1 + self.query.statistics.holding.len());
        hits.sort_unstable_by_key(|it| (it.segment, it.ordinal));
        let mut counts = vec![0; width * hits.len()];
        let mut rest = &mut counts[..];
        for run in hits.chunk_by(|a, b| a.segment == b.segment) {
            let rows = rest.split_off_mut(..width * run.len()).expect("each hit has a row");
            let postings = segments[run[0].segment as usize].postings();
            let ordinals = Vec::from_iter(run.iter().map(|it| it.ordinal));
            rows.iter_mut().step_by(width).zip(&ordinals).for_each(|(to, &it)| *to = postings.length(it));
            let note = |term, nth, frequency| rows[nth * width + 1 + term] = frequency;
            self.lists_of(run[0].segment)?.frequencies(postings, &ordinals, note)?;
        }
        let mut rows = Vec::from_iter(hits.iter().zip(counts.chunks(width)));
        let of_shards = |(a, _): &(&Found, _), (b, _): &(&Found, _)| {
            self.shards.owner(a.segment) == self.shards.owner(b.segment)
        };
        let mut by_shard = vec![Vec::new(); self.shards.views.len()];
        for rows in rows.chunk_by_mut(of_shards) {
            rows.sort_by_cached_key(|(it, _)| (Reverse(it.score), segments.id(it.segment, it.ordinal)));
            by_shard[self.shards.owner(rows[0].0.segment)] =
                rows.iter().flat_map(|it| it.1).copied().collect();
        }
        Ok(by_shard)
    }
}
