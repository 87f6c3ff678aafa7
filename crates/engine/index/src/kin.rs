//! Finds erased documents by the hashes that their purges have kept.

use tideline_model::{DocId, ErasedScope, Kin, Pacer, Result, Snapshot};

use crate::hidden::LOOK_UP_EFFORT;
use crate::segment::{KinReader, Kind};
use crate::{View, purge};

/// About how many entries a bisection reads.
const PROBES: usize = 16;

/// An erased upsert or patch that has a sought hash.
pub struct ErasedKin {
    pub kin: Kin,
    pub id: DocId,
    /// The scope of the version, or of the one that was patched.
    pub scope: ErasedScope,
}

impl View {
    /// It knows only of changes whose files have been rewritten since their purges. Its work grows with the hashes that
    /// are sought and found, and not with the purges.
    pub async fn erased_with_kin(&self, sought: &[Kin], pace: &mut Pacer) -> Result<Vec<ErasedKin>> {
        let (mut found, mut held) = (Vec::new(), pace.room.held());
        for segment in self.all_segments() {
            let Some(mut index) = KinReader::new(&segment.sections, &segment.rows) else { continue };
            let mut reader = segment.row_reader();
            for &kin in sought {
                pace.spend(LOOK_UP_EFFORT * PROBES).await;
                for ordinal in index.find(kin)? {
                    pace.spend(LOOK_UP_EFFORT * PROBES).await;
                    let id = DocId::from(reader.id(ordinal)?);
                    let scope = match segment.rows.kind(ordinal) {
                        Kind::Erased => reader.tombstone(ordinal)?.map(|it| it.scope()),
                        _ => self.scope_at(&id, reader.number(ordinal)?)?,
                    };
                    held.add(2 * size_of::<ErasedKin>() + id.as_str().len())?;
                    found.extend(scope.map(|scope| ErasedKin { kin, id, scope }));
                }
            }
        }
        Ok(found)
    }

    /// The scope of the version of `id` that was current at this write, if there was one.
    fn scope_at(&self, id: &DocId, number: Snapshot) -> Result<Option<ErasedScope>> {
        let version = purge::version_at(self.all_segments(), id.as_str(), number)?;
        version.map(|(_, place, ordinal)| self.scope_of_version(place, ordinal)).transpose()
    }

    /// The scope that a version keeps through a purge, whether or not its file has been rewritten yet.
    pub(crate) fn scope_of_version(&self, place: u32, ordinal: u32) -> Result<ErasedScope> {
        let segment = &self.all_segments()[place as usize];
        Ok(match segment.row_reader().tombstone(ordinal)? {
            None => ErasedScope::of(&segment.read_attributes(ordinal)?, self.schema().cluster_by.as_deref()),
            Some(tombstone) => tombstone.scope(),
        })
    }
}
