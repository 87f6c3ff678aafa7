//! Finds the groups of a term report's split that each of a segment's documents counts in.

use std::collections::BTreeMap;

use tideline_model::{Error, Result, TermReport, Value};
use tideline_postings::{DocSet, Pacer};

use super::DOCUMENT_EFFORT;
use crate::SegmentView;

/// The effort of reading one value and finding its group.
const VALUE_EFFORT: usize = 200;

/// The groups of each document. Group 0 has all documents. If the report has a split, group 1 has
/// the documents without a value, and each value has a group after that.
#[derive(Default)]
pub(super) struct Groups {
    /// The value of each group from 1 on. It is empty if the report has no split.
    values: Vec<Option<Value>>,
    first_ordinal: u32,
    /// The index in `groups` at which each document's groups begin, starting with the document
    /// `first_ordinal`, and followed by the total length.
    starts: Vec<u32>,
    groups: Vec<u32>,
}

impl Groups {
    pub const WHOLE: usize = 0;
    const NO_VALUE: u32 = 1;

    pub async fn new(
        view: &SegmentView,
        report: &TermReport,
        documents: &DocSet,
        pace: &mut Pacer,
    ) -> Result<Self> {
        let Some(split) = &report.split else { return Ok(Self::default()) };
        let mut values = vec![None];
        let mut numbers = BTreeMap::new();
        let mut pairs = Vec::new();
        view.fold_patches(&split.by, documents, pace).await?;
        let mut held = pace.room.held();
        for layer in view.layers_to_walk(&split.by, documents, &mut held, pace).await? {
            for place in layer.column.held(layer.column.places(), &layer.documents) {
                let value = layer
                    .column
                    .value(place)
                    .ok_or_else(|| Error::corrupt("a column has a malformed key"))?;
                let group = *numbers.entry(split.group_of(value)).or_insert_with_key(|value| {
                    values.push(Some(value.clone()));
                    values.len() as u32
                });
                report.check_split_values(numbers.len())?;
                let holders = layer.column.holders(place..place + 1);
                pairs.extend(
                    holders.iter().filter(|&&it| layer.documents.contains(it)).map(|&it| (it, group)),
                );
                pace.spend(VALUE_EFFORT + DOCUMENT_EFFORT * holders.len()).await;
            }
        }
        let with_value: DocSet = pairs.iter().map(|pair| pair.0).collect();
        pairs.extend(documents.and_not(&with_value).iter().map(|ordinal| (ordinal, Self::NO_VALUE)));
        Ok(Self::by_ordinal(values, documents, &pairs))
    }

    /// Arranges pairs of an ordinal and a group by ordinal, with a counting sort.
    fn by_ordinal(values: Vec<Option<Value>>, documents: &DocSet, pairs: &[(u32, u32)]) -> Self {
        let first_ordinal = documents.bounds().start;
        let mut starts = vec![0; documents.bounds().len() + 1];
        pairs.iter().for_each(|&(ordinal, _)| starts[(ordinal - first_ordinal) as usize] += 1);
        for place in 1..starts.len() {
            starts[place] += starts[place - 1];
        }
        // Each entry now marks the end of a document's groups. It moves down to their start as
        // they are filled in.
        let mut groups = vec![0; pairs.len()];
        for &(ordinal, group) in pairs {
            let start = &mut starts[(ordinal - first_ordinal) as usize];
            *start -= 1;
            groups[*start as usize] = group;
        }
        Self { values, first_ordinal, starts, groups }
    }

    pub fn len(&self) -> usize {
        1 + self.values.len()
    }

    pub fn values(&self) -> &[Option<Value>] {
        &self.values
    }

    /// The groups that a document counts in. It must be one of the documents that were passed to
    /// [`Self::new`].
    #[inline]
    pub fn of(&self, ordinal: u32) -> impl Iterator<Item = usize> {
        let place = (ordinal - self.first_ordinal) as usize;
        let ends = self.starts.get(place..place + 2);
        let own = ends.map_or(&[][..], |ends| &self.groups[ends[0] as usize..ends[1] as usize]);
        std::iter::once(Self::WHOLE).chain(own.iter().map(|&group| group as usize))
    }
}
