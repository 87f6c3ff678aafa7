//! The groups of a term report's split that each document counts in.

use std::collections::BTreeMap;

use tideline_model::{Error, Result, TermReport, Value};
use tideline_postings::{DocSet, Pacer};

use super::DOCUMENT_EFFORT;
use crate::SegmentView;

/// What it takes to read one value and find its group.
const VALUE_EFFORT: usize = 200;

/// Group 0 is that of all documents. Those of a split follow, and the first of them is for no value.
#[derive(Default)]
pub(super) struct Groups {
    /// Of the groups from 1 on. Empty if the report has no split.
    values: Vec<Option<Value>>,
    first_ordinal: u32,
    /// Where each document's groups begin in `groups`, from `first_ordinal` on, and where the last one's end.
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
        for layer in view.layers(&split.by, documents)? {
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

    /// A counting sort of the pairs of an ordinal and a group.
    fn by_ordinal(values: Vec<Option<Value>>, documents: &DocSet, pairs: &[(u32, u32)]) -> Self {
        let first_ordinal = documents.bounds().start;
        let mut starts = vec![0; documents.bounds().len() + 1];
        pairs.iter().for_each(|&(ordinal, _)| starts[(ordinal - first_ordinal) as usize] += 1);
        for place in 1..starts.len() {
            starts[place] += starts[place - 1];
        }
        // Each entry is now a document's end, and falls to its start as its groups are filled in.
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

    /// The document must be one of those that it was made for.
    #[inline]
    pub fn of(&self, ordinal: u32) -> impl Iterator<Item = usize> {
        let place = (ordinal - self.first_ordinal) as usize;
        let ends = self.starts.get(place..place + 2);
        let own = ends.map_or(&[][..], |ends| &self.groups[ends[0] as usize..ends[1] as usize]);
        std::iter::once(Self::WHOLE).chain(own.iter().map(|&group| group as usize))
    }
}
