//! The one way to read an attribute's values in a segment. Filters, sorts and facets all use it.

use tideline_model::Result;
use tideline_postings::DocSet;

use crate::SegmentView;
use crate::segment::Column;

/// Some of a segment's documents, and the column that has their values at the view's snapshot.
/// What the column says of any other document means nothing.
pub(crate) struct Layer<'a> {
    pub column: &'a Column,
    pub documents: DocSet,
}

impl SegmentView {
    /// Disjoint parts of `within`. A document that is in none of them has no value.
    pub(crate) fn layers(&self, attribute: &str, within: &DocSet) -> Result<Vec<Layer<'_>>> {
        let column = self.segment.rows.columns.get(attribute);
        Ok(column.map(|column| Layer { column, documents: within.clone() }).into_iter().collect())
    }

    /// The members of `within` that have no value of an attribute that is not a list.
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
