//! Finds the families that have members in one segment, numbers them from 0, and counts their
//! members.

use tideline_model::{Error, Partition, Result, SegmentFamilies};
use tideline_postings::{DocSet, Pacer};

use super::groups::Groups;
use crate::SegmentView;

const FAMILY_EFFORT: usize = 100;
const NO_FAMILY: u32 = u32::MAX;

/// Which family each document of one segment belongs to.
pub(super) struct Families {
    /// The documents that belong to the partition being counted.
    pub documents: DocSet,
    /// The list of families for the coordinator. Its `hit` field is filled in later.
    pub table: SegmentFamilies,
    first_ordinal: u32,
    /// The number of each document's family, starting with the document `first_ordinal`. It is
    /// empty if the report doesn't count families.
    numbers: Vec<u32>,
}

impl Families {
    pub async fn new(
        view: &SegmentView,
        attribute: Option<&str>,
        documents: &DocSet,
        partition: Partition,
        groups: &Groups,
        pace: &mut Pacer,
    ) -> Result<Self> {
        let first_ordinal = documents.bounds().start;
        let mut table = SegmentFamilies { groups: groups.values().to_vec(), ..SegmentFamilies::default() };
        let Some(attribute) = attribute else {
            return Ok(Self { documents: documents.clone(), table, first_ordinal, numbers: Vec::new() });
        };
        let mut numbers = vec![NO_FAMILY; documents.bounds().len()];
        let mut is_in_partition = vec![partition.is_first(); numbers.len()];
        let mut members_groups = Vec::new();
        view.fold_patches(attribute, documents, pace).await?;
        let mut held = pace.room.held();
        for layer in view.layers_to_walk(attribute, documents, &mut held, pace).await? {
            for place in layer.column.held(layer.column.places(), &layer.documents) {
                let key = layer
                    .column
                    .keyword(place)
                    .ok_or_else(|| Error::invalid("families: it must name a `keyword`"))?;
                let is_wanted = partition.contains(key);
                let holders = layer.column.holders(place..place + 1);
                members_groups.clear();
                for &member in holders.iter().filter(|&&it| layer.documents.contains(it)) {
                    is_in_partition[(member - first_ordinal) as usize] = is_wanted;
                    if is_wanted {
                        numbers[(member - first_ordinal) as usize] = table.len() as u32;
                        members_groups.extend(groups.of(member));
                    }
                }
                if is_wanted {
                    table.push(key, &mut members_groups);
                }
                pace.spend(FAMILY_EFFORT * holders.len()).await;
            }
        }
        let in_partition =
            DocSet::from_fn(documents.bounds(), |it| is_in_partition[(it - first_ordinal) as usize]);
        Ok(Self { documents: in_partition.and(documents), table, first_ordinal, numbers })
    }

    #[inline]
    pub fn of(&self, ordinal: u32) -> Option<u32> {
        self.numbers.get((ordinal - self.first_ordinal) as usize).copied().filter(|&it| it != NO_FAMILY)
    }
}
