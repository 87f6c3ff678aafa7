//! Puts a shard's checkpoints and noted writes together as its histories, and says what they make of each document.
//!
//! Each write extends the shard's hash chain, so the writes form a tree. It has one branch, unless the log has lost
//! writes and gone on without them. A document that only one branch has changed is as that one left it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tideline_index::View;
use tideline_model::{Change, Digest, DocId, Document, ErrorCode, Result, Snapshot};
use tideline_state::ChainLink;

use super::checkpoint::{Checkpoint, Rank, is_erased};
use super::tries::{KeptTries, are_alike};

/// A write that a commit note confirms, and that no checkpoint holds.
pub(super) struct NotedWrite {
    pub after: ChainLink,
    pub part: Digest,
    pub changes: Vec<Change>,
    pub rank: Rank,
    /// Whether one disk has both the part and the note. A majority have, if the write was acknowledged.
    pub is_beside_note: bool,
}

pub(super) type NotedWrites = BTreeMap<ChainLink, NotedWrite>;

/// What one history has made of a document.
#[derive(Clone, PartialEq)]
pub(super) enum Version {
    Present(Document),
    Absent,
    /// A purge that the history lacks has erased it, or would have.
    Purged,
}

/// The first writes of a checkpoint, and then some noted ones.
pub(super) struct History<'a> {
    pub base: Option<(&'a Checkpoint, View)>,
    /// The last of the writes between those two that no disk has, if there are any.
    pub gap: Option<Snapshot>,
    /// The changes that are left out because their content was erased only as a precaution.
    pub blanks: Vec<(Snapshot, &'a DocId)>,
    pub last: ChainLink,
    /// The noted writes, and the names of their parts.
    noted: BTreeMap<ChainLink, Digest>,
    /// The noted changes to each id, oldest first.
    changes: BTreeMap<&'a DocId, Vec<(ChainLink, &'a Change)>>,
    rank: Rank,
}

/// All the histories of a shard, the latest first.
pub(super) struct Histories<'a> {
    pub all: Vec<History<'a>>,
    /// The purges of each id, in any of them.
    purges: BTreeMap<&'a DocId, BTreeSet<ChainLink>>,
    kept_tries: &'a KeptTries,
}

impl<'a> History<'a> {
    fn ending_at(last: ChainLink, rank: Rank, checkpoints: &'a [Checkpoint], noted: &'a NotedWrites) -> Self {
        let (mut first, mut writes) = (last, Vec::new());
        while let Some(write) = noted.get(&first) {
            writes.push((first, write));
            first = write.after;
        }
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for &(link, write) in writes.iter().rev() {
            write
                .changes
                .iter()
                .for_each(|change| changes.entry(change.id()).or_default().push((link, change)));
        }
        let exact = checkpoints.iter().filter(|it| it.has(first)).max_by_key(|it| it.last().number);
        let gap = (exact.is_none() && first.number > Snapshot(0)).then_some(first.number);
        let before_gap = checkpoints.iter().filter(|it| gap > Some(it.last().number));
        let base = exact.or(before_gap.max_by_key(|it| it.last().number));
        let base = base.map(|it| (it, it.view.earlier(first.number.min(it.view.snapshot()))));
        let noted = writes.iter().map(|&(link, write)| (link, write.part)).collect();
        Self { base, gap, blanks: Vec::new(), last, noted, changes, rank }
    }

    /// A node that keeps a part without its note erases every id that was ever purged, since the part may be a resend.
    /// If a note on another disk puts the write after all those purges, the erasure is no sign of a further one. The
    /// change is then merely missing, and must not hide the version before it.
    fn leave_out_blanks(&mut self, id: &'a DocId, purges: &BTreeSet<ChainLink>, noted: &NotedWrites) {
        if !purges.iter().all(|&purge| self.has(purge)) {
            return;
        }
        let is_blank = |(link, change): &mut (ChainLink, &Change)| {
            is_erased(change)
                && !noted[link].is_beside_note
                && purges.iter().all(|it| it.number < link.number)
        };
        if let Some(changes) = self.changes.get_mut(id) {
            self.blanks.extend(changes.extract_if(.., is_blank).map(|(link, _)| (link.number, id)));
        }
    }

    fn has(&self, link: ChainLink) -> bool {
        let is_saved =
            |(checkpoint, view): &(&Checkpoint, View)| link.number <= view.snapshot() && checkpoint.has(link);
        self.noted.contains_key(&link) || self.base.as_ref().is_some_and(is_saved)
    }

    fn last_write_to(&self, id: &DocId) -> Option<ChainLink> {
        let saved = || self.base.as_ref().and_then(|(it, view)| it.last_write_to(id, view.snapshot()));
        self.changes.get(id).and_then(|changes| Some(changes.last()?.0)).or_else(saved)
    }

    fn named_writes_to(&self, id: &DocId) -> Vec<(Snapshot, Digest)> {
        let saved = self.base.iter().flat_map(|(it, view)| it.named_writes_to(id, view.snapshot()));
        let noted = self.changes.get(id).into_iter().flatten();
        saved.chain(noted.map(|(link, _)| (link.number, self.noted[link]))).collect()
    }

    fn change_to(&self, id: &DocId, number: Snapshot) -> Result<Option<Change>> {
        match self.changes.get(id).into_iter().flatten().find(|(link, _)| link.number == number) {
            Some(&(_, change)) => Ok(Some(change.clone())),
            None => self.base.as_ref().map_or(Ok(None), |(checkpoint, _)| checkpoint.change_to(id, number)),
        }
    }

    /// Whether it has the other's writes to the id, and then more. They may have other numbers here, since a log that
    /// has gone back can commit an earlier try of a write, which this history's log had dropped.
    fn continues(&self, other: &Self, id: &DocId, kept_tries: &KeptTries) -> Result<bool> {
        let (own, others) = (self.named_writes_to(id), other.named_writes_to(id));
        if own.len() <= others.len() {
            return Ok(false);
        }
        for ((number, part), (its_number, its_part)) in own.into_iter().zip(others) {
            let is_same_write = part == its_part
                || (kept_tries.was_unanswered(part) || kept_tries.was_unanswered(its_part))
                    && (self.change_to(id, number)?.zip(other.change_to(id, its_number)?))
                        .is_some_and(|(own, its)| are_alike(&own, &its));
            if !is_same_write {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn version_of(&self, id: &DocId) -> Result<Version> {
        let saved = match self.base.as_ref().map_or(Ok(None), |(_, view)| view.document(id)) {
            Err(error) if error.code == ErrorCode::SnapshotPurged => Version::Purged,
            saved => saved?.map_or(Version::Absent, Version::Present),
        };
        Ok(self
            .changes
            .get(id)
            .into_iter()
            .flatten()
            .fold(saved, |version, (_, change)| version.after(change)))
    }
}

impl<'a> Histories<'a> {
    pub fn new(checkpoints: &'a [Checkpoint], noted: &'a NotedWrites, kept_tries: &'a KeptTries) -> Self {
        let saved = checkpoints.iter().map(|it| (it.last(), it.rank));
        let mut ends = BTreeMap::new();
        for (link, rank) in saved.chain(noted.iter().map(|(&link, write)| (link, write.rank))) {
            ends.entry(link).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
        }
        noted.values().for_each(|write| _ = ends.remove(&write.after));
        ends.retain(|&link, _| !checkpoints.iter().any(|it| it.has(link) && it.last() != link));
        let history = |(last, rank)| History::ending_at(last, rank, checkpoints, noted);
        let mut all = Vec::from_iter(ends.into_iter().map(history));
        // A write behind a gap gets another link than in a whole history, which knows better what came before it.
        all.sort_by_key(|it| Reverse((it.rank, it.last.number, it.gap.is_none(), it.last)));

        let mut purges = BTreeMap::<_, BTreeSet<_>>::new();
        let saved = checkpoints.iter().flat_map(|it| &it.purges).map(|(id, link)| (id, *link));
        let changes = noted.iter().flat_map(|(&link, write)| write.changes.iter().map(move |it| (it, link)));
        let unsaved =
            changes.filter(|(it, _)| matches!(it, Change::Purge(_))).map(|(it, link)| (it.id(), link));
        saved.chain(unsaved).for_each(|(id, link)| _ = purges.entry(id).or_default().insert(link));
        for history in &mut all {
            purges.iter().for_each(|(id, purges)| history.leave_out_blanks(id, purges, noted));
        }
        Self { all, purges, kept_tries }
    }

    /// Every id that a confirmed write has changed.
    pub fn ids(&self) -> BTreeSet<&'a DocId> {
        let saved =
            self.all.iter().filter_map(|it| it.base.as_ref()).flat_map(|&(it, _)| it.writes_to.keys());
        saved.chain(self.all.iter().flat_map(|history| history.changes.keys().copied())).collect()
    }

    pub fn last_purge_of(&self, id: &DocId) -> Option<Snapshot> {
        Some(self.purges.get(id)?.last()?.number)
    }

    /// Whether one of the histories lacks a purge of the id.
    pub fn differ_in_purges_of(&self, id: &DocId) -> bool {
        self.all.iter().any(|history| self.has_missed_a_purge(history, id))
    }

    fn has_missed_a_purge(&self, history: &History, id: &DocId) -> bool {
        self.purges.get(id).into_iter().flatten().any(|&purge| self.has_missed(history, purge))
    }

    /// The checkpoint before a gap may be of any branch, so its purges count only if every history has them.
    fn has_missed(&self, history: &History, purge: ChainLink) -> bool {
        let is_before_gap = history.gap.is_some() && !history.noted.contains_key(&purge);
        !history.has(purge) || is_before_gap && self.all.iter().any(|other| !other.has(purge))
    }

    /// Whether the history has missed a purge of the id, and has no later one of its own, as it has once an operator has
    /// repeated a lost purge.
    fn may_be_purged_later(&self, history: &History, id: &DocId) -> bool {
        let Some(purges) = self.purges.get(id) else { return false };
        let follows = |own: ChainLink, missed: ChainLink| {
            let is_earlier = |other: &History| other.rank < history.rank && !other.has(own);
            // A force may bring back what an earlier one lost, so the rank of a lost history proves nothing alone.
            (history.rank.is_in_use || own.number > missed.number)
                && self
                    .all
                    .iter()
                    .filter(|other| other.last != history.last && other.has(missed))
                    .all(is_earlier)
        };
        let repeats =
            |missed| purges.iter().any(|&own| !self.has_missed(history, own) && follows(own, missed));
        purges.iter().any(|&purge| self.has_missed(history, purge) && !repeats(purge))
    }

    pub fn last_write_to(&self, id: &DocId) -> Option<Snapshot> {
        self.all.iter().filter_map(|history| Some(history.last_write_to(id)?.number)).max()
    }

    /// The different versions of a document that no confirmed write has replaced, that of the latest history first.
    pub fn versions_of(&self, id: &DocId) -> Result<Vec<Version>> {
        let lasts = Vec::from_iter(self.all.iter().filter_map(|it| Some((it, it.last_write_to(id)?))));
        let mut versions = Vec::new();
        for &(history, last) in &lasts {
            let mut is_replaced = false;
            for &(other, _) in lasts.iter().filter(|&&(_, its_last)| its_last != last) {
                is_replaced |= other.has(last) || other.continues(history, id, self.kept_tries)?;
            }
            if is_replaced {
                continue;
            }
            let may_be_purged = self.may_be_purged_later(history, id);
            let version = match history.version_of(id)? {
                Version::Present(_) if may_be_purged => Version::Purged,
                version => version,
            };
            versions.extend((!versions.contains(&version)).then_some(version));
        }
        Ok(versions)
    }
}

impl Version {
    pub fn after(self, change: &Change) -> Self {
        match (change, self) {
            (Change::Upsert(new), _) => Self::Present(Document { salt: None, ..new.clone() }),
            (Change::Patch(patch), Self::Present(mut document)) => {
                patch.edit.apply(&mut document.attributes);
                Self::Present(document)
            }
            (Change::Patch(_), version) => version,
            (Change::Delete(_) | Change::Purge(_), _) => Self::Absent,
            (Change::Erased { .. } | Change::ErasedPatch { .. }, _) => Self::Purged,
        }
    }

    pub fn document(self) -> Option<Document> {
        if let Self::Present(document) = self { Some(document) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tideline_index::{Settings, ShardStore, prepare};
    use tideline_model::{Edit, Lineage, Patch, Schema};
    use tideline_runtime::MemoryDisk;

    use super::*;

    /// The checkpoint of a forced history has the purge. A write of the lost one follows writes that no disk has.
    #[test]
    fn a_purge_before_a_gap_counts_only_if_every_history_has_it() {
        let (id, schema) = (DocId::from("a"), Schema::default());
        let rank = Rank { is_in_use: true, lineage: Lineage(0) };
        let shard =
            ShardStore::open(Arc::new(MemoryDisk::default()), "shard", schema.clone(), Settings::small())
                .unwrap();
        shard.apply(Snapshot(5), prepare(&schema, &[Change::Purge(id.clone())])).unwrap();
        let checkpoints = [Checkpoint::read(shard.view(Snapshot(5)), String::new(), rank, true).unwrap()];
        let link = |number| ChainLink { number: Snapshot(number), chain: Digest::of(&number.to_le_bytes()) };
        let write = |after, number| {
            let changes = vec![Change::Upsert(Document { id: id.clone(), ..Document::default() })];
            (
                link(number),
                NotedWrite { after, part: link(number).chain, changes, rank, is_beside_note: true },
            )
        };
        let (behind_gap, before_purge) = (write(link(8), 9), write(ChainLink::default(), 3));
        let (mut noted, tries) = (NotedWrites::from([behind_gap]), KeptTries::default());
        let has_missed_it = |noted: &NotedWrites| {
            let histories = Histories::new(&checkpoints, noted, &tries);
            histories.has_missed_a_purge(histories.all.iter().find(|it| it.gap.is_some()).unwrap(), &id)
        };
        assert!(!has_missed_it(&noted));
        noted.extend([before_purge]);
        assert!(has_missed_it(&noted));
    }

    /// Both end with the same patch. The one with a gap applies it to a text that a later write has replaced.
    #[test]
    fn a_whole_history_comes_before_one_with_a_gap_that_ends_at_the_same_write() {
        let (id, schema) = (DocId::from("a"), Schema::default());
        let rank = Rank { is_in_use: false, lineage: Lineage(0) };
        let document = |text: &str| Document { id: id.clone(), text: text.into(), ..Document::default() };
        let disk = Arc::new(MemoryDisk::default());
        let shard = ShardStore::open(disk, "shard", schema.clone(), Settings::small()).unwrap();
        shard.apply(Snapshot(1), prepare(&schema, &[Change::Upsert(document("old"))])).unwrap();
        let checkpoints = [Checkpoint::read(shard.view(Snapshot(1)), String::new(), rank, true).unwrap()];
        let tries = KeptTries::default();
        let link = |number, byte| ChainLink { number: Snapshot(number), chain: Digest([byte; _]) };
        let write = |after, change: Change| NotedWrite {
            after,
            part: change.digest(),
            changes: vec![change],
            rank,
            is_beside_note: true,
        };
        let patch = || Change::Patch(Patch::new(id.clone(), Edit::default()));
        // The hashes must not decide, so they come in both orders.
        for (whole, behind_gap) in [(1, 2), (2, 1)] {
            let noted = NotedWrites::from([
                (link(2, 0), write(checkpoints[0].last(), Change::Upsert(document("new")))),
                (link(3, whole), write(link(2, 0), patch())),
                (link(3, behind_gap), write(link(2, 9), patch())),
            ]);
            let versions = Histories::new(&checkpoints, &noted, &tries).versions_of(&id).unwrap();
            assert_eq!(versions[0].clone().document(), Some(document("new")));
        }
    }
}
