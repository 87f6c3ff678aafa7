//! Reads what the data folders have of one shard, and which writes that confirms.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_index::ShardStore as Index;
use tideline_model::{Change, CollectionUid, Digest, ShardId, Snapshot};
use tideline_runtime::Disk;
use tideline_state::ChainLink;

use super::checkpoint::{Checkpoint, Rank, extended, is_erased};
use super::histories::{NotedWrite, NotedWrites};
use crate::parts::{DecodedContent, Note, Record};

/// The finds of one collection, under all the numbers that it has had.
pub(super) type Finds<'a> = BTreeMap<ShardId, Vec<&'a Find>>;

/// One thing in a data folder.
pub(super) struct Find {
    pub folder: Arc<str>,
    pub disk: Arc<dyn Disk>,
    /// It is `None` for data from before version 5.
    pub uid: Option<CollectionUid>,
    pub rank: Rank,
    pub item: Item,
    /// The last purge that is known to have reached it, although its history may end before that.
    pub erased_through: Snapshot,
}

pub(super) enum Item {
    Replica(String),
    Part(Record),
    Note(Note),
}

/// All that the folders have of one shard.
#[derive(Default)]
pub(super) struct Evidence {
    pub checkpoints: Vec<Checkpoint>,
    pub notes: Vec<(Note, Rank)>,
    /// In the order in which they were found.
    pub parts: Vec<DecodedContent>,
}

impl Evidence {
    pub fn read(finds: &[&Find], damage: &mut Vec<String>) -> Self {
        let (mut evidence, mut names, mut places) = (Self::default(), BTreeSet::new(), BTreeMap::new());
        for Find { folder, disk, uid, rank, item, .. } in finds {
            match item {
                Item::Replica(path) => {
                    let (view, path) = (Index::view_of_files(disk.clone(), path), format!("{folder}/{path}"));
                    match view.and_then(|view| Checkpoint::read(view, path.clone(), *rank, uid.is_some())) {
                        Ok(checkpoint) => evidence.checkpoints.push(checkpoint),
                        Err(error) => damage.push(format!("{path}: {error}")),
                    }
                }
                Item::Part(record) if names.contains(&record.name()) => {}
                Item::Part(record) => match record.read(&**disk).and_then(|part| part.decode()) {
                    Ok(part) => {
                        names.insert(record.name());
                        let place = *places.entry(part.first_name).or_insert(evidence.parts.len());
                        match evidence.parts.get_mut(place) {
                            Some(first) => fill_in(
                                first.shares.iter_mut().flat_map(|share| &mut share.changes),
                                part.shares.into_iter().flat_map(|share| share.changes),
                            ),
                            None => evidence.parts.push(part),
                        }
                    }
                    Err(error) => damage.push(format!("{folder}: {error}")),
                },
                Item::Note(note) => evidence.notes.push((*note, *rank)),
            }
        }
        evidence
    }

    /// Takes out the checkpoints from before version 5 that have no write in common with the others. Of those, one
    /// that was set aside is the one to keep, since the cluster still serves the other.
    pub fn take_strangers(&mut self) -> Vec<Checkpoint> {
        let main =
            self.checkpoints.iter().max_by_key(|it| (it.has_uid, std::cmp::Reverse(it.rank), it.last()));
        let first = main.map(Checkpoint::first);
        self.checkpoints.extract_if(.., |it| !it.has_uid && Some(it.first()) != first).collect()
    }

    /// The writes that notes confirm and no checkpoint holds. A part of a restore has several. A write whose part
    /// is missing has no changes.
    pub fn noted_writes(&self, noted_in_place: &BTreeSet<Digest>) -> NotedWrites {
        let parts = BTreeMap::from_iter(self.parts.iter().map(|part| (part.first_name, part)));
        let mut notes = Vec::from_iter(self.notes.iter().filter(|(note, _)| !self.has_saved(note.write)));
        notes.sort_by_key(|(note, rank)| std::cmp::Reverse((parts.contains_key(&note.part), *rank)));
        let mut writes = NotedWrites::new();
        for &(note, rank) in notes {
            if writes.contains_key(&note.write) {
                continue;
            }
            let (mut after, is_beside_note) = (note.after, noted_in_place.contains(&note.part));
            for share in parts.get(&note.part).into_iter().flat_map(|part| &part.shares) {
                let link = extended(after, share.restores.unwrap_or(note.write).number, &share.changes);
                if !self.has_saved(link) {
                    writes.insert(
                        link,
                        NotedWrite {
                            after,
                            part: note.part,
                            changes: share.changes.clone(),
                            rank,
                            is_beside_note,
                        },
                    );
                }
                after = link;
            }
            if after != note.write {
                writes.insert(
                    note.write,
                    NotedWrite {
                        after: note.after,
                        part: note.part,
                        changes: Vec::new(),
                        rank,
                        is_beside_note,
                    },
                );
            }
        }
        writes
    }

    pub fn has_saved(&self, link: ChainLink) -> bool {
        self.checkpoints.iter().any(|checkpoint| checkpoint.has(link))
    }

    /// The links of the noted writes that lack their parts, and those which they follow and nothing here has.
    pub fn loose_ends(&self, noted: &NotedWrites) -> BTreeSet<ChainLink> {
        let is_known = |&link: &ChainLink| {
            link == ChainLink::default() || noted.contains_key(&link) || self.has_saved(link)
        };
        let partless = noted.iter().filter(|(_, write)| write.changes.is_empty()).map(|(&link, _)| link);
        noted.values().map(|write| write.after).filter(|link| !is_known(link)).chain(partless).collect()
    }
}

/// Takes from another copy of a part what is erased in this one. A node that lacks a part's note can't tell that it
/// came after a purge, and erases more than it need. The histories know which purges count.
///
/// The copies may differ in their order, since a part stores its patches apart and an erased patch is no longer one.
pub(super) fn fill_in<'a>(
    changes: impl Iterator<Item = &'a mut Change>,
    copy: impl IntoIterator<Item = Change>,
) {
    let whole = copy.into_iter().filter(|change| !is_erased(change));
    let whole = BTreeMap::from_iter(whole.map(|change| (change.digest(), change)));
    for change in changes.filter(|change| is_erased(change)) {
        if let Some(other) = whole.get(&change.digest()) {
            *change = other.clone();
        }
    }
}
