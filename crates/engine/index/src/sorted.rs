//! Finds a segment's first documents in the order of an attribute, for a sorted listing.
//!
//! A column is already in that order, so this walks it from one end until it has enough documents.
//! Ids need to be compared only among the documents that tie for the last places.

use tideline_model::{Result, SortKey};
use tideline_postings::DocSet;

use crate::SegmentView;
use crate::values::Layer;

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
        if page.after.is_none_or(|after| after.value.is_some()) {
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
        let mut held = column.held(places, documents);
        let mut visited = 0;
        while visited < page.limit
            && let Some(place) = if page.descending { held.next_back() } else { held.next() }
        {
            let value = Some(column.key(place));
            let last_id = page.after.filter(|after| after.value == value).map_or("", |after| after.id);
            let tied = column.holders(place..place + 1).iter().copied().filter(|&it| documents.contains(it));
            for ordinal in self.first_among(tied.collect(), last_id, page.limit - visited) {
                visit(SortKey { value, id: self.id(ordinal) });
                visited += 1;
            }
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
