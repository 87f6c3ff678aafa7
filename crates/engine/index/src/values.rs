//! The only way to read an attribute's values in a segment. Filters, sorts and facets all go
//! through it, so all of them see the effect of patches.

use std::sync::Arc;

use tideline_model::{Held, Result, Room};
use tideline_postings::{DocSet, Pacer};

use crate::SegmentView;
use crate::segment::patched::{Patched, PatchedColumns};
use crate::segment::{ByOrdinal, Column};

/// Looking one document's value up by ordinal takes about as long as walking past this many holders.
pub(crate) const LOOKUP_HOLDERS: usize = 4;
/// And so does moving it into a column of its own, which means sorting it and copying its key.
const NARROWING_HOLDERS: usize = 32;

/// Some of a segment's documents, and a column that has their values at the view's snapshot. What
/// the column says about any other document must be ignored.
pub(crate) struct Layer {
    pub column: Arc<Column>,
    pub documents: DocSet,
}

impl Layer {
    /// The number of holders in the whole column.
    pub fn holders(&self) -> usize {
        self.column.holders(self.column.places()).len()
    }

    /// The column by ordinal, if looking up each of the layer's documents is quicker than walking past `holders`.
    pub fn by_ordinal_instead_of(&self, holders: usize) -> Option<&ByOrdinal> {
        self.by_ordinal_at(LOOKUP_HOLDERS, holders, None)
    }

    /// Likewise, for an attribute that may be a list. Its column by ordinal is made only if there is room.
    pub fn by_ordinal_within(&self, holders: usize, room: &Room) -> Option<&ByOrdinal> {
        self.by_ordinal_at(LOOKUP_HOLDERS, holders, Some(room))
    }

    /// Moves the layer's values into a column without other documents, if that is quicker than walking past `holders`.
    /// `held` grows by that column.
    pub async fn narrow_instead_of(
        &mut self,
        holders: usize,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<()> {
        let each = NARROWING_HOLDERS + self.column.mean_key_bytes() / 8;
        if self.by_ordinal_at(each, holders, Some(&pace.room)).is_some() {
            self.column = Arc::new(self.column.only(&self.documents));
            held.add(self.column.heap_bytes())?;
            pace.spend(each * self.holders()).await;
        }
        Ok(())
    }

    fn by_ordinal_at(
        &self,
        holders_a_value: usize,
        holders: usize,
        room: Option<&Room>,
    ) -> Option<&ByOrdinal> {
        let is_quicker = |values: usize| values.saturating_mul(holders_a_value) < holders;
        let documents = Some(self.documents.len() as usize).filter(|&documents| is_quicker(documents))?;
        let _making = match self.column.memory_to_turn_round() {
            0 => None,
            // Long lists take long to turn round, and are then mostly walked all the same.
            _ if !is_quicker(documents * self.column.mean_values()) => return None,
            bytes => room.map(|room| room.hold_for_cache(bytes)).transpose().ok()?,
        };
        let by_ordinal = self.column.by_ordinal();
        is_quicker(by_ordinal.most_values(&self.documents)).then_some(by_ordinal)
    }
}

impl SegmentView {
    fn patched(&self) -> Patched<'_> {
        Patched {
            segment: &self.segment,
            log: &self.patch_log,
            snapshot: self.snapshot,
            shard: self.shard.as_deref().unwrap_or_default(),
            max_unfolded: self.max_unfolded_patches,
        }
    }

    /// Whether so many patches have changed the attribute that it should get [`Self::fold_patches`] before
    /// it is read.
    /// So it must if the column is large and not in memory, since only that step reserves for it.
    pub fn must_fold(&self, attribute: &str) -> bool {
        const LARGE_COLUMN_BYTES: u64 = 64 << 10;
        self.segment.memory_to_read_column(attribute) > LARGE_COLUMN_BYTES
            || self.patched().must_fold(attribute)
    }

    /// Works those patches into a column for at least the documents of `within`, in steps.
    /// Reading the attribute would do the same, but couldn't
    /// pause or stop, nor reserve the memory for the column.
    pub async fn fold_patches(&self, attribute: &str, within: &DocSet, pace: &mut Pacer) -> Result<()> {
        if let Some(_reading) =
            pace.room.hold_for_cache(self.segment.memory_to_read_column(attribute) as usize)?
        {
            self.segment.column(attribute)?;
        }
        self.patched().fold_in_steps(attribute, within, pace).await
    }

    /// Divides `within` into disjoint layers, each with the column to read for it. A document that
    /// is in no layer has no value.
    pub(crate) fn layers(&self, attribute: &str, within: &DocSet) -> Result<Vec<Layer>> {
        let upserted = self.segment.column(attribute)?;
        let patched = self.patched().patched_columns(attribute, within)?;
        let Some(PatchedColumns { fold, overlaid, overlay }) = patched else {
            return Ok(upserted
                .map(|column| Layer { column, documents: within.clone() })
                .into_iter()
                .collect());
        };
        let below = fold.or(upserted);
        let below = below.map(|column| Layer { column, documents: within.and_not(&overlaid) });
        let above = Layer { column: overlay, documents: within.and(&overlaid) };
        Ok(below.into_iter().chain(Some(above).filter(|above| !above.documents.is_empty())).collect())
    }

    /// Like [`Self::layers`], for a caller that walks their whole columns. `held` grows by those that are made for it.
    pub(crate) async fn layers_to_walk(
        &self,
        attribute: &str,
        within: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Vec<Layer>> {
        let mut layers = self.layers(attribute, within)?;
        for layer in &mut layers {
            layer.narrow_instead_of(layer.holders(), held, pace).await?;
        }
        Ok(layers)
    }

    /// The members of `within` that have no value for the attribute, which must not be a list.
    pub(crate) fn without_value(&self, attribute: &str, within: &DocSet) -> Result<DocSet> {
        let mut left = within.clone();
        for layer in self.layers(attribute, within)? {
            let Layer { column, documents } = &layer;
            let with_value = if layer.holders() == self.rows() as usize {
                documents.clone()
            } else {
                column.by_ordinal().with_value(documents)
            };
            left = left.and_not(&with_value);
        }
        Ok(left)
    }
}
