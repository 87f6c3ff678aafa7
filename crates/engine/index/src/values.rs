//! The only way to read an attribute's values in a segment. Filters, sorts and facets all go
//! through it, so all of them see the effect of patches.

use std::sync::Arc;

use tideline_model::Result;
use tideline_postings::{DocSet, Pacer};

use crate::SegmentView;
use crate::segment::Column;
use crate::segment::patched::{Patched, PatchedColumns};

/// Some of a segment's documents, and a column that has their values at the view's snapshot. What
/// the column says about any other document must be ignored.
pub(crate) struct Layer {
    pub column: Arc<Column>,
    pub documents: DocSet,
}

impl SegmentView {
    fn patched(&self) -> Patched<'_> {
        Patched { segment: &self.segment, log: &self.patch_log }
    }

    /// Whether so many patches have changed the attribute that it should get [`Self::fold_patches`] before
    /// it is read.
    /// So it must if the column is large and not in memory, since only that step reserves for it.
    pub fn must_fold(&self, attribute: &str) -> bool {
        const LARGE_COLUMN_BYTES: u64 = 64 << 10;
        self.segment.memory_to_read_column(attribute) > LARGE_COLUMN_BYTES
            || self.patched().must_fold(attribute, self.snapshot, self.max_unfolded_patches)
    }

    /// Works those patches into a column, in steps. Reading the attribute would do the same, but couldn't
    /// pause or stop, nor reserve the memory for the column.
    pub async fn fold_patches(&self, attribute: &str, pace: &mut Pacer) -> Result<()> {
        if let Some(_reading) =
            pace.room.hold_for_cache(self.segment.memory_to_read_column(attribute) as usize)?
        {
            self.segment.column(attribute)?;
        }
        self.patched().fold_in_steps(attribute, self.snapshot, self.max_unfolded_patches, pace).await
    }

    /// Divides `within` into disjoint layers, each with the column to read for it. A document that
    /// is in no layer has no value.
    pub(crate) fn layers(&self, attribute: &str, within: &DocSet) -> Result<Vec<Layer>> {
        let upserted = self.segment.column(attribute)?;
        let patched = self.patched().patched_columns(attribute, self.snapshot, self.max_unfolded_patches)?;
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

    /// The members of `within` that have no value for the attribute, which must not be a list.
    pub(crate) fn without_value(&self, attribute: &str, within: &DocSet) -> Result<DocSet> {
        let mut left = within.clone();
        for Layer { column, documents } in self.layers(attribute, within)? {
            let holders = column.holders(column.places());
            left = match holders.len() == self.rows() as usize {
                true => left.and_not(&documents),
                false => {
                    left.and_not(&holders.iter().copied().filter(|&it| documents.contains(it)).collect())
                }
            };
        }
        Ok(left)
    }
}
