//! Finds the last version of an id and what has become of it, for conditional writes, loads and late writes.
//!
//! Every replica gives the same answer. The one exception is a purge beyond the view's snapshot, which counts as
//! soon as it is applied.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    Decision, DocId, Document, EarlierVersion, Filter, KeptVersion, LastVersion, Lives, LivesQuery, Past,
    PastQuery, Patches, Protections, Result, Snapshot, Standing, Value,
};
use tideline_postings::{DocSet, Pacer};

use crate::hidden::LOOK_UP_EFFORT;
use crate::purge::ChangeRef;
use crate::segment::Kind;
use crate::{View, purge};

/// The effort of looking for a mark of privilege in one byte, in the units of [`Pacer::spend`].
pub(crate) const JUDGING_EFFORT: usize = 500;

/// The versions of an id between its last purge and its last upsert.
struct Predecessors {
    /// Their segments' places and their ordinals, oldest first.
    versions: Vec<(u32, u32)>,
    /// The attributes that they or the last version have had patched.
    patched: BTreeSet<String>,
    /// Whether the id had a version before that purge.
    follow_erased: bool,
}

/// Where an id's last version is, and the numbers of the writes that made it and removed it.
struct Fate {
    place: u32,
    ordinal: u32,
    upserted: Snapshot,
    /// The first delete after the upsert. Later ones found no document, and so changed nothing.
    deleted: Option<Snapshot>,
    /// The last purge after the upsert.
    purged: Option<Snapshot>,
}

impl View {
    /// For each id, whether a write after `since` has upserted, patched, deleted or purged it. `filter` tests only
    /// attributes.
    pub async fn standings(
        &self,
        ids: &[DocId],
        since: Snapshot,
        filter: Option<&Filter>,
        pace: &mut Pacer,
    ) -> Result<Vec<Standing>> {
        let mut fates = Vec::with_capacity(ids.len());
        for id in ids {
            pace.spend(LOOK_UP_EFFORT * self.all_segments().len()).await;
            fates.push(self.fate(id)?);
        }
        let hidden = self.failing(fates.iter().flatten(), filter, pace).await?;
        let mut standings = Vec::with_capacity(ids.len());
        for fate in &fates {
            pace.spend(LOOK_UP_EFFORT).await;
            let last_change = fate.as_ref().map(|fate| self.last_change(fate)).transpose()?;
            let has_changed = last_change > Some(since);
            standings.push(match fate {
                Some(fate) if filter.is_some() && self.is_erased(fate) => {
                    Standing::Purged { has_changed, scope: self.scope_of_version(fate.place, fate.ordinal)? }
                }
                Some(fate) if hidden.get(&fate.place).is_some_and(|it| it.contains(fate.ordinal)) => {
                    Standing::Hidden
                }
                _ if has_changed => Standing::Changed,
                _ => Standing::Unchanged,
            });
        }
        Ok(standings)
    }

    /// The last version that was upserted under `id` up to the snapshot, even if it has been removed since. It says
    /// nothing of earlier versions.
    pub fn last_version(&self, id: &DocId) -> Result<LastVersion> {
        let Some(fate) = self.fate(id)? else { return Ok(LastVersion::Missing) };
        if self.is_erased(&fate) {
            return self.scope_of_version(fate.place, fate.ordinal).map(LastVersion::Purged);
        }
        let (upserted, patched) = self.with_patches(fate.place, fate.ordinal)?;
        let (earlier, past) = Default::default();
        let is_deleted = fate.deleted.is_some();
        Ok(LastVersion::Kept(Box::new(KeptVersion { upserted, patched, earlier, past, is_deleted })))
    }

    /// What a write of `id` must know to tell whether it is late.
    pub async fn lives(&self, id: &DocId, query: &LivesQuery, pace: &mut Pacer) -> Result<Lives> {
        let segments = self.all_segments();
        pace.spend(LOOK_UP_EFFORT * segments.len()).await;
        let changes = purge::supersessions(segments, id.as_str())?;
        let kind = |&(_, place, ordinal): &ChangeRef| segments[place as usize].rows.kind(ordinal);
        let first_version = changes.iter().filter(|it| matches!(kind(it), Kind::Upsert | Kind::Erased)).min();
        let first_version = first_version.map(|version| version.0);
        let last_purge = changes.iter().filter(|it| kind(it) == Kind::Purge).map(|purge| purge.0).max();
        let has_earlier = first_version.is_some() && first_version < last_purge;
        let lives = Lives { last_purge, has_earlier, ..Lives::default() };
        let Some(fate) = self.fate_by(&changes).filter(|fate| !self.is_erased(fate)) else {
            return Ok(lives);
        };
        let mut lives = Lives { has_version: true, has_document: fate.deleted.is_none(), ..lives };
        let has_news = query.is_affirmed || self.last_change(&fate)? > query.since;
        let Some(protections) = query.protections.as_ref().filter(|_| has_news) else { return Ok(lives) };

        let is_kept = |it: &ChangeRef| kind(it) == Kind::Upsert && Some(it.0) > last_purge;
        let mut versions =
            Vec::from_iter(changes.into_iter().filter(|it| is_kept(it) && it.0 <= fate.upserted));
        let mut patches = purge::changes_to(segments, id.as_str(), &[Kind::Patch], query.since)?;
        patches.retain(|patch| patch.0 <= self.snapshot());
        versions.sort_unstable();
        patches.sort_unstable();
        let mut earlier = BTreeSet::new();
        for version @ (upserted, ..) in versions.into_iter().rev() {
            let is_last = upserted == fate.upserted;
            // An upsert names all protections, but an id's first says nothing about those that it lacks.
            let is_upserted =
                |it: &Decision| upserted > query.since && (Some(upserted) != first_version || it.has_value());
            let is_named = |it: &Decision| is_upserted(it) || query.is_affirmed;
            let own = patches.split_off(patches.partition_point(|patch| patch.0 < upserted));
            let decisions = self.decisions(version, &own, is_named, protections, pace).await?;
            match is_last {
                true => lives.decisions.extend(decisions),
                false => earlier.extend(decisions),
            }
            if upserted <= query.since {
                break;
            }
        }
        Ok(Lives { earlier_decisions: earlier.into_iter().collect(), ..lives })
    }

    /// The protections with which a version ended, if they are `is_named` or one of these patches names them, even if it
    /// changed nothing.
    async fn decisions(
        &self,
        (_, place, ordinal): ChangeRef,
        patches: &[ChangeRef],
        is_named: impl Fn(&Decision) -> bool,
        protections: &Protections,
        pace: &mut Pacer,
    ) -> Result<BTreeSet<Decision>> {
        let segments = self.all_segments();
        pace.spend(LOOK_UP_EFFORT).await;
        let mut attributes = segments[place as usize].read_attributes(ordinal)?.attributes;
        self.patches_of(place, ordinal)?.apply(&mut attributes)?;
        let mut all = Vec::new();
        for name in protections.attributes() {
            pace.spend(JUDGING_EFFORT * attributes.get(name).map_or(0, Value::bytes)).await;
            all.extend(protections.decisions(name, attributes.get(name)));
        }
        let (mut named, mut unnamed): (Vec<_>, Vec<_>) = all.into_iter().partition(is_named);
        for &(_, place, ordinal) in patches {
            if unnamed.is_empty() {
                break;
            }
            let (edit, _) = segments[place as usize].row_reader().patch(ordinal)?;
            pace.spend(LOOK_UP_EFFORT + edit.bytes() + unnamed.len()).await;
            for (name, operation) in edit.operations() {
                named.extend(Decision::extract_named(&mut unnamed, name, operation));
            }
        }
        Ok(named.into_iter().collect())
    }

    /// A version as it was upserted, and what its patches have done.
    fn with_patches(&self, place: u32, ordinal: u32) -> Result<(Document, Patches)> {
        let upserted = self.all_segments()[place as usize].document(ordinal)?;
        let patches = self.patches_of(place, ordinal)?;
        let mut patched = Patches::default();
        let names = patches.names();
        if !names.is_empty() {
            let mut attributes = upserted.attributes.clone();
            patches.apply(&mut attributes)?;
            patched.0.extend(names.into_iter().map(|name| (name.clone(), attributes.remove(&name))));
        }
        Ok((upserted, patched))
    }

    /// Sums up the versions before `last`, which [`Self::last_version`] has given.
    pub async fn past_of(&self, last: &Document, query: &PastQuery, pace: &mut Pacer) -> Result<Past> {
        let Predecessors { versions, patched, follow_erased } = self.predecessors(&last.id)?;
        let rewritten = match versions.first() {
            _ if follow_erased || !query.compares_first => None,
            Some(&(place, ordinal)) => {
                let first = self.all_segments()[place as usize].document(ordinal)?;
                pace.spend(first.total_bytes()).await;
                Some(Past::differences(&first, last))
            }
            None => Some(BTreeSet::new()),
        };
        let filter = query.access_filter.as_ref().filter(|_| !patched.is_empty());
        let filter = filter.filter(|(it, _)| !it.filter().own_attributes().is_disjoint(&patched));
        let mut past = query
            .sum_up(last, patched, versions.into_iter().map(|it| self.earlier_version(it)), pace)
            .await?;
        if let Some((filter, schema)) = filter.filter(|_| !past.was_hidden) {
            past.was_hidden = self.was_patched_out_of(&filter.validate(schema)?, &last.id, pace).await?;
        }
        Ok(Past { rewritten, ..past })
    }

    fn earlier_version(&self, (place, ordinal): (u32, u32)) -> Result<EarlierVersion> {
        let (document, patched) = self.with_patches(place, ordinal)?;
        Ok(EarlierVersion { upserted: document.attributes, patched })
    }

    /// The id's last version must not have been purged.
    fn predecessors(&self, id: &DocId) -> Result<Predecessors> {
        let segments = self.all_segments();
        let mut changes = purge::supersessions(segments, id.as_str())?;
        changes.retain(|change| change.0 <= self.snapshot());
        changes.sort_unstable();
        let (mut versions, mut patched) = (Vec::new(), BTreeSet::new());
        while let Some((_, place, ordinal)) = changes.pop() {
            let rows = &segments[place as usize].rows;
            if rows.kind(ordinal) == Kind::Purge {
                break;
            } else if rows.is_upsert(ordinal) {
                patched.extend(self.patches_of(place, ordinal)?.names());
                versions.push((place, ordinal));
            }
        }
        let follow_erased =
            changes.iter().any(|&(_, place, ordinal)| segments[place as usize].rows.is_version(ordinal));
        Ok(Predecessors { versions: versions.into_iter().skip(1).rev().collect(), patched, follow_erased })
    }

    /// It is `None` if the id has had no version up to the snapshot.
    fn fate(&self, id: &DocId) -> Result<Option<Fate>> {
        Ok(self.fate_by(&purge::supersessions(self.all_segments(), id.as_str())?))
    }

    fn fate_by(&self, changes: &[ChangeRef]) -> Option<Fate> {
        let rows = |place: u32| &self.all_segments()[place as usize].rows;
        let changes = || changes.iter().copied();
        let versions = changes().filter(|&(_, place, ordinal)| rows(place).is_version(ordinal));
        let (upserted, place, ordinal) = versions.filter(|version| version.0 <= self.snapshot()).max()?;
        let mut fate = Fate { place, ordinal, upserted, deleted: None, purged: None };
        for (number, place, ordinal) in changes().filter(|change| change.0 > upserted) {
            if rows(place).kind(ordinal) == Kind::Purge {
                fate.purged = fate.purged.max(Some(number));
            } else if number <= self.snapshot() {
                fate.deleted = Some(fate.deleted.map_or(number, |other| other.min(number)));
            }
        }
        Some(fate)
    }

    fn last_change(&self, fate: &Fate) -> Result<Snapshot> {
        // A delete after a purge finds no document, and a purge after a delete is the later of the two.
        if let Some(removed) = fate.purged.or(fate.deleted) {
            return Ok(removed);
        }
        let patched = self.patches_of(fate.place, fate.ordinal)?.last_number();
        Ok(patched.unwrap_or(fate.upserted))
    }

    /// For each segment, those of these versions that have their content and fail the filter.
    async fn failing(
        &self,
        fates: impl Iterator<Item = &Fate> + Send,
        filter: Option<&Filter>,
        pace: &mut Pacer,
    ) -> Result<BTreeMap<u32, DocSet>> {
        let Some(filter) = filter else { return Ok(BTreeMap::new()) };
        let mut ordinals = BTreeMap::<u32, Vec<u32>>::new();
        for fate in fates.filter(|fate| !self.is_erased(fate)) {
            ordinals.entry(fate.place).or_default().push(fate.ordinal);
        }
        let mut failing = BTreeMap::new();
        for (place, ordinals) in ordinals {
            let versions: DocSet = ordinals.into_iter().collect();
            let passing = self.passing_at(place, versions.clone(), self.snapshot(), filter, pace).await?;
            failing.insert(place, versions.and_not(&passing));
        }
        Ok(failing)
    }

    /// Whether the version's content is gone, or must no longer be shown.
    fn is_erased(&self, fate: &Fate) -> bool {
        fate.purged.is_some() || !self.all_segments()[fate.place as usize].rows.is_upsert(fate.ordinal)
    }
}
