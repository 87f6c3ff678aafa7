//! Finds out what an old snapshot would show an API key although its filter hides it now.
//!
//! Only the documents that have been replaced since, or patched in an attribute that the filter tests, can
//! differ. The segments' logs list those, so the work grows with the changes and not with the shard.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{DocId, Filter, Result, Scope, Snapshot};
use tideline_postings::{DocSet, Pacer};

use crate::segment::Kind;
use crate::{View, purge};

/// The effort of looking an id up in one segment, in the units of [`Pacer::spend`].
pub(crate) const LOOK_UP_EFFORT: usize = 20;

impl View {
    /// Whether a version that passed `filter` at the snapshot `earlier` is hidden at this view's. It is if it
    /// has been patched so that it fails, or if any later version of its document fails, since that may have
    /// the same text. A removed version is judged as it was in the end, so neither deleting nor replacing a
    /// hidden document exposes it. `filter` tests only attributes.
    ///
    /// Purged versions are left out, since no snapshot shows them any more.
    pub async fn hides_any_of(&self, earlier: Snapshot, filter: &Filter, pace: &mut Pacer) -> Result<bool> {
        Ok(!self.hidden_since(earlier, filter, None, 1, pace).await?.is_empty())
    }

    /// The ids of such versions, as far as they are in `scope`. It stops when it has found `enough`.
    pub async fn hidden_since(
        &self,
        earlier: Snapshot,
        filter: &Filter,
        scope: Option<&Scope>,
        enough: usize,
        pace: &mut Pacer,
    ) -> Result<BTreeSet<DocId>> {
        let mut hidden = BTreeSet::new();
        for (place, ordinals) in self.versions_to_judge(earlier, filter, scope, pace).await? {
            let versions: DocSet = ordinals.into_iter().collect();
            let passing = self.passing_at(place, versions.clone(), self.snapshot(), filter, pace).await?;
            let upserts = self.all_segments()[place as usize].upserts()?;
            for ordinal in versions.and_not(&passing).iter() {
                hidden.insert(upserts.id(ordinal).into());
                if hidden.len() >= enough {
                    return Ok(hidden);
                }
            }
        }
        Ok(hidden)
    }

    /// By segment, the versions that passed at `earlier` and have changed since, and the later ones of their ids.
    async fn versions_to_judge(
        &self,
        earlier: Snapshot,
        filter: &Filter,
        scope: Option<&Scope>,
        pace: &mut Pacer,
    ) -> Result<BTreeMap<u32, Vec<u32>>> {
        let segments = self.all_segments();
        let now = self.snapshot();
        let attributes = filter.own_attributes();
        let mut to_judge = BTreeMap::<u32, Vec<u32>>::new();
        for (place, segment) in (0..).zip(segments).filter(|(_, it)| it.rows.first_number <= earlier) {
            let removed = segment.removals.between(earlier, now)?.into_iter().map(|(_, ordinal)| ordinal);
            let removed: DocSet = removed.collect();
            let log = segment.patch_log();
            if removed.is_empty() && !log.has_any_after(earlier) {
                continue;
            }
            let run = scope.map_or(Ok(0..u32::MAX), |it| segment.run_of(&it.attribute, &it.value.key()))?;
            let changed = log.patched_between(&attributes, run.clone(), earlier, now).or(&removed);
            if changed.is_empty() {
                continue;
            }
            let loading = pace.room.hold_for_cache(segment.memory_to_load() as usize)?;
            let upserts = segment.upserts()?;
            drop(loading);
            let existed =
                changed.iter().filter(|it| run.contains(it) && upserts.number(*it) <= earlier).collect();
            for ordinal in self.passing_at(place, existed, earlier, filter, pace).await?.iter() {
                pace.spend(LOOK_UP_EFFORT * segments.len()).await;
                let id = upserts.id(ordinal);
                // A purge beyond the snapshot may not have reached the replica that is searched next.
                if purge::is_purged_after(segments, id, earlier)?
                    && !purge::is_purged_after(segments, id, now)?
                {
                    continue;
                }
                to_judge.entry(place).or_default().push(ordinal);
                if removed.contains(ordinal) {
                    for (place, ordinal) in self.versions_after(id, earlier)? {
                        to_judge.entry(place).or_default().push(ordinal);
                    }
                }
            }
        }
        Ok(to_judge)
    }

    /// The segment and the ordinal of each version that the id got after `earlier`, up to the snapshot.
    fn versions_after(&self, id: &str, earlier: Snapshot) -> Result<Vec<(u32, u32)>> {
        let versions = purge::changes_to(self.all_segments(), id, &[Kind::Upsert], earlier)?.into_iter();
        Ok(versions
            .filter(|it| it.0 <= self.snapshot())
            .map(|(_, place, ordinal)| (place, ordinal))
            .collect())
    }

    /// Those of a segment's `versions` that pass the filter with the patches that they had at `snapshot`.
    pub(crate) async fn passing_at(
        &self,
        place: u32,
        versions: DocSet,
        snapshot: Snapshot,
        filter: &Filter,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        if versions.is_empty() {
            return Ok(versions);
        }
        let _loading =
            pace.room.hold_for_cache(self.all_segments()[place as usize].memory_to_load() as usize)?;
        self.showing(place, versions, snapshot)?.passing_in_steps(Some(filter), pace).await
    }
}
