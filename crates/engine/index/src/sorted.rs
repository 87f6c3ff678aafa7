//! Finds a segment's first documents in the order of an attribute, for a sorted listing.
//!
//! A column is already in that order, so this walks it from one end until it has enough documents.
//! If they are few, or lie far from that end, their values are looked up by ordinal instead.
//! Ids need to be compared only among the documents that tie for the last places.

use std::ops::Range;

use tideline_model::{Result, SortKey};
use tideline_postings::DocSet;

use crate::SegmentView;
use crate::segment::ByOrdinal;
use crate::values::{LOOKUP_HOLDERS, Layer};

/// If fewer than one document in this many is a candidate, comparing the candidates' ids is quicker
/// than walking all of the segment's ids in order.
const SPARSE: u32 = 16;

/// Describes one page of a sorted listing.
#[derive(Clone, Copy)]
pub struct SortedPage<'a> {
    pub attribute: &'a str,
    pub descending: bool,
    /// The page holds only documents that come strictly after this.
    pub after: Option<SortKey<'a>>,
    pub limit: usize,
}

impl SegmentView {
    /// Visits members of `within` that come after the start of the page, in no particular order. It
    /// may visit more than `limit`, but the first `limit` in the sort's order are always among
    /// them.
    pub fn first_sorted(
        &self,
        page: SortedPage,
        within: &DocSet,
        mut visit: impl FnMut(SortKey),
    ) -> Result<()> {
        let layers = self.layers(page.attribute, within)?;
        let mut visited = 0;
        if page.limit > 0 && page.after.is_none_or(|after| after.value.is_some()) {
            visited = layers.iter().map(|layer| self.first_with_values(page, layer, &mut visit)).sum();
        }
        if visited < page.limit {
            let without = self.without_value(page.attribute, within)?;
            let last_id = page.after.filter(|after| after.value.is_none()).map_or("", |after| after.id);
            for ordinal in self.first_by_id(&without, last_id, page.limit - visited) {
                visit(SortKey { value: None, id: self.id(ordinal) });
            }
        }
        Ok(())
    }

    /// Visits a layer's first documents that have a value, and returns how many it visited.
    fn first_with_values(&self, page: SortedPage, layer: &Layer, visit: &mut impl FnMut(SortKey)) -> usize {
        let Layer { column, documents } = layer;
        let places = match page.after.and_then(|after| after.value) {
            None => column.places(),
            Some(start) if page.descending => 0..column.keys_while(|key| key <= start),
            Some(start) => column.keys_while(|key| key < start)..column.places().end,
        };
        let mut visited = 0;
        // Visits the first of the documents that have one value, and returns whether the page has room left.
        let mut visit_tied = |place, tied| {
            let value = Some(column.key(place));
            let last_id = page.after.filter(|after| after.value == value).map_or("", |after| after.id);
            for ordinal in self.first_among(tied, last_id, page.limit - visited) {
                visit(SortKey { value, id: self.id(ordinal) });
                visited += 1;
            }
            visited < page.limit
        };
        let far = (!is_near(page, layer, places.clone())).then(|| column.holders(places.clone()).len());
        if let Some(by_ordinal) = far.and_then(|holders| layer.by_ordinal_instead_of(holders)) {
            let first = first_by_place(page, by_ordinal, documents, places);
            first
                .chunk_by(|a, b| a.0 == b.0)
                .all(|it| visit_tied(it[0].0, it.iter().map(|it| it.1).collect()));
        } else {
            let mut held = column.held(places, documents);
            let tied = |place: usize| {
                column
                    .holders(place..place + 1)
                    .iter()
                    .copied()
                    .filter(|&it| documents.contains(it))
                    .collect()
            };
            std::iter::from_fn(|| if page.descending { held.next_back() } else { held.next() })
                .all(|place| visit_tied(place, tied(place)));
        }
        visited
    }

    /// Keeps the `limit` ordinals with the smallest ids above `last_id`, in no particular order.
    fn first_among(&self, mut ordinals: Vec<u32>, last_id: &str, limit: usize) -> Vec<u32> {
        if ordinals.len() > limit.max((self.rows() / SPARSE) as usize) {
            return self.walk_ids(&ordinals.into_iter().collect(), last_id, limit);
        }
        ordinals.retain(|&ordinal| self.id(ordinal) > last_id);
        if ordinals.len() > limit {
            ordinals.select_nth_unstable_by_key(limit, |&ordinal| self.id(ordinal));
            ordinals.truncate(limit);
        }
        ordinals
    }

    fn first_by_id(&self, documents: &DocSet, last_id: &str, limit: usize) -> Vec<u32> {
        match documents.len() > self.rows() / SPARSE {
            true => self.walk_ids(documents, last_id, limit),
            false => self.first_among(documents.iter().collect(), last_id, limit),
        }
    }

    fn walk_ids(&self, documents: &DocSet, last_id: &str, limit: usize) -> Vec<u32> {
        self.by_id(last_id).filter(|&ordinal| documents.contains(ordinal)).take(limit).collect()
    }
}

/// Whether a walk along `places` fills the page in less time than it takes to look each of the layer's documents up.
/// The first value doesn't count towards the page, since its documents may all have been on earlier ones.
fn is_near(page: SortedPage, Layer { column, documents }: &Layer, places: Range<usize>) -> bool {
    let (count, all) = (documents.len() as usize, column.holders(places.clone()).len());
    if count <= page.limit || places.len() < 2 {
        return false;
    }
    // The walk reads all holders of each value that it reaches, so only whole values are tried.
    let (most, first) = ((LOOKUP_HOLDERS * count).min(all - 1), column.start(places.start));
    let place_at = |offset| column.place_of_holder(first + offset, places.start);
    let near = match page.descending {
        true => (place_at(all - 1 - most) + 1).min(places.end - 1)..places.end - 1,
        false => places.start + 1..place_at(most).max(places.start + 1),
    };
    column.holders(near).iter().filter(|&&it| documents.contains(it)).nth(page.limit).is_some()
}

/// Pairs of a place and an ordinal, in the page's order of places. They are those of the `documents` whose values lie
/// in the first few of `places`, and are enough to fill the page even if all of the first place's were on earlier ones.
fn first_by_place(
    page: SortedPage,
    by_ordinal: &ByOrdinal,
    documents: &DocSet,
    places: Range<usize>,
) -> Vec<(usize, u32)> {
    let distance = |place: usize| if page.descending { places.end - 1 - place } else { place - places.start };
    let mut pairs = Vec::with_capacity(documents.len() as usize);
    documents.iter().for_each(|ordinal| {
        let own = by_ordinal.places(ordinal).filter(|place| places.contains(place));
        pairs.extend(own.map(|place| (place, ordinal)));
    });
    let enough = page.limit.saturating_add(pairs.iter().filter(|pair| distance(pair.0) == 0).count());
    if pairs.len() > enough {
        let farthest = distance(pairs.select_nth_unstable_by_key(enough, |pair| distance(pair.0)).1.0);
        pairs.retain(|pair| distance(pair.0) <= farthest);
    }
    pairs.sort_unstable_by_key(|pair| distance(pair.0));
    pairs
}
