//! Lets a purge that must rewrite two large files anyway sort their matters apart.
//!
//! Merges mix the matters, so a purge of one finds it in every large file. Each pair of those is written as one file with
//! the lower half of their documents, in the order of `cluster_by`, and one with the upper half. That writes no more, and
//! leaves as many files. But the next purge in either half finds half as many, and so does a search in one matter.
//! See `journal/purges-in-a-matter.md`.

use std::sync::Arc;

use tideline_model::Result;

use crate::segment::{Merge, Segment, Source, VectorPlan};
use crate::{RewriteCost, ShardStore};

/// What each document of either file takes while one half is written: its place in the plan, and its key.
const BYTES_PER_DOCUMENT: u64 = 64;

/// A file, and the ascending ordinals that a purge erases from it.
pub(super) type Erasure<'a> = (&'a Arc<Segment>, Vec<u32>);

impl ShardStore {
    /// The keys at a quarter, a half and three quarters of a file's documents. It is `None` if the file is not worth
    /// regrouping: merges would still mix it with others, or the erasure would pass most of its vectors on uncopied.
    fn quartiles(&self, (segment, purged): &Erasure) -> Result<Option<[Vec<u8>; 3]>> {
        let is_final =
            segment.merge_bytes > self.settings.max_segment_bytes / 2 && !segment.removals.is_history();
        let Some(name) = self.schema.cluster_by.as_deref().filter(|_| is_final) else { return Ok(None) };
        let Some(column) = segment.column_in_passing(name)? else { return Ok(None) };
        let (documents, inputs) = (segment.rows.documents(), [Arc::clone(segment)]);
        let kept = (0..documents).filter(|ordinal| purged.binary_search(ordinal).is_err());
        let kept = Vec::from_iter(kept.map(|ordinal| Source { input: 0, ordinal }));
        if VectorPlan::new(&inputs, &kept, self.format())?.copied_rows < segment.vector_count() / 2 {
            return Ok(None);
        }
        let key =
            |ordinal| column.place_in_sorted(ordinal).map_or(&[][..], |place| column.key(place)).to_vec();
        Ok(Some([1, 2, 3].map(|quarter| key(documents / 4 * quarter))))
    }

    /// The first of `others` whose matters are mixed with those of `one`.
    pub(super) fn partner_of<'a>(
        &self,
        one: &Erasure,
        others: impl Iterator<Item = Result<Erasure<'a>>>,
    ) -> Result<Option<Erasure<'a>>> {
        let Some(own) = self.quartiles(one)? else { return Ok(None) };
        let straddles =
            |[low, _, high]: &[Vec<u8>; 3], [_, middle, _]: &[Vec<u8>; 3]| low < middle && middle < high;
        for other in others {
            let other = other?;
            if self.quartiles(&other)?.is_some_and(|its| straddles(&own, &its) && straddles(&its, &own)) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Erases from both files at once, as [`Self::rewrite_without`] does.
    pub(super) fn regroup(&self, pair: [&Erasure; 2]) -> Result<()> {
        let inputs = pair.map(|it| it.0.clone());
        let each = (0..)
            .zip(pair)
            .flat_map(|(input, it)| it.1.iter().map(move |&ordinal| Source { input, ordinal }));
        let (purged, halves) = (Vec::from_iter(each), self.halves(&inputs)?);
        self.rewrite_without(&inputs, &purged, halves.into(), Self::known_basis)
    }

    /// Cuts the changes where each half has the same size. A document's record stands for all that it takes.
    fn halves(&self, inputs: &[Arc<Segment>; 2]) -> Result<[Vec<Source>; 2]> {
        let all = super::rewrite::sources(inputs).collect();
        let mut lower = Merge::new(&self.schema, inputs, all, &self.closed)?.into_sources();
        let mut readers = inputs.each_ref().map(|input| input.row_reader());
        let documents = inputs.iter().map(|input| input.rows.documents() as usize).sum();
        let (mut ends, mut bytes) = (Vec::with_capacity(documents), 0);
        for source in &lower[..documents] {
            bytes += readers[source.input].record_span(source.ordinal)?.len();
            ends.push(bytes);
        }
        let upper = lower.split_off(ends.partition_point(|&end| end <= bytes / 2).clamp(1, documents - 1));
        Ok([lower, upper])
    }
}

/// The halves are written in turn, so only what the first keeps in memory adds to what one takes.
pub(super) fn cost_to_regroup(pair: [&Erasure; 2]) -> RewriteCost {
    let inputs = pair.map(|it| it.0);
    let both = RewriteCost::to_rewrite(inputs);
    let kept =
        inputs.iter().map(|it| it.heap_bytes() / 2 + BYTES_PER_DOCUMENT * u64::from(it.rows.documents()));
    RewriteCost { memory_bytes: both.memory_bytes / 2 + kept.sum::<u64>(), ..both }
}
