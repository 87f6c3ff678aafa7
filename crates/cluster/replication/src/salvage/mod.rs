//! Reads documents out of the data folders of stopped nodes, without a log and without changing a file.
//!
//! A write is *confirmed* if a checkpoint holds it, or a commit note names its part. Every acknowledged write is, on a
//! majority of its shard's disks, and the documents are made of those writes (`histories`). What is left of the parts
//! once all their names are taken away is *unconfirmed*, and is only listed.
//!
//! Before cluster version 5 there were no notes, so an unconfirmed part of that time was probably acknowledged. Its
//! changes are applied too, where no confirmed write has come since the part was made. Once the shard has reached
//! version 5, all the writes that its log had are confirmed. The rest are mostly resends, and replace no confirmed write.

mod bridges;
mod checkpoint;
mod evidence;
mod generations;
mod histories;
mod shards;
mod tries;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_index::ShardStore as Index;
use tideline_model::{
    Change, CollectionId, CollectionUid, Digest, DocId, Document, Error, Lineage, Result, ShardId, Snapshot,
};
use tideline_runtime::Disk;
use tideline_state::{ClusterId, ShardRef};

use self::checkpoint::{Checkpoint, Rank, is_erased};
use self::evidence::{Evidence, Find, Finds, Item};
use self::generations::Source;
use self::histories::{Histories, NotedWrites, Version};
use self::tries::KeptTries;
use crate::ended::{self, Ends};
use crate::parts::{KEPT, records_on};
use crate::{followed, quarantine};

/// One thing that the data folders say.
pub enum Salvaged {
    /// The newest version of a document.
    Document(Document),
    Doubt(DocId, Doubt),
}

/// Why an id needs a look. `None` stands for no document.
pub enum Doubt {
    /// Parts without a commit note change it. Purged content is left out of their `changes`.
    Unconfirmed { confirmed: Option<Document>, changes: Vec<Change>, is_applied: bool },
    /// Several histories have changed it. The later one's version is given, and these are the others.
    Forked(Vec<Option<Document>>),
    /// A purge names it, and nothing shows that what is left of it was written afterwards.
    Purged,
}

/// A collection in the data folders. A log that went back may have given its number to another one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SalvagedCollection {
    /// The latest of its numbers. Each opening gives it another.
    pub id: CollectionId,
    pub uid: Option<CollectionUid>,
}

/// Where one history of a shard was read from.
pub struct SalvagedHistory {
    /// The path of a checkpoint, and the last write that was taken from it.
    pub checkpoint: Option<(String, Snapshot)>,
    pub last_write: Snapshot,
}

/// The replicas, parts and notes in some data folders.
#[derive(Default)]
pub struct Salvage {
    found: BTreeMap<ShardRef, Vec<Find>>,
    /// The uids that each collection's number goes with.
    uids: BTreeMap<CollectionId, BTreeSet<CollectionUid>>,
    /// The other way round.
    numbers: BTreeMap<CollectionUid, BTreeSet<CollectionId>>,
    /// The cluster that the folders name, and the first of them that did.
    cluster: Option<(ClusterId, String)>,
    /// The parts that some folder has together with their notes.
    noted_in_place: BTreeSet<Digest>,
    kept_tries: KeptTries,
    /// The latest that any folder has for each collection.
    ends: Ends,
    /// What could not be read or doesn't fit the rest, and so is missing from the result.
    pub damage: Vec<String>,
}

/// A change in a part that nothing confirms.
struct Unconfirmed {
    change: Change,
    /// If its part is from before version 5: the last of the confirmed writes that it may replace.
    replaces_through: Option<Snapshot>,
}

impl Salvage {
    /// Adds a data folder, unless it is of another cluster. `name` stands for it in [`Self::damage`].
    pub fn add(&mut self, name: &str, disk: Arc<dyn Disk>) -> io::Result<()> {
        let lineage = followed::read(&*disk)?.map(|followed| followed.lineage).unwrap_or_default();
        let mut found = Vec::new();
        for (shard, path) in quarantine::folders(&*disk)? {
            let is_kept = path.ends_with(KEPT) || !quarantine::marked(&*disk, [shard])?.is_empty();
            // Up to 0.9.0 a marker has no lineage. A force is the usual reason for it.
            let marked =
                || quarantine::lineage_of(&*disk, &path).unwrap_or(Lineage(lineage.0.saturating_sub(1)));
            let rank = Rank { lineage: if is_kept { marked() } else { lineage }, is_in_use: !is_kept };
            match Index::listing_of(disk.clone(), &path) {
                Ok(listing) if listing.files.is_empty() => {}
                Ok(listing) => found.push((shard, listing.uid, rank, Item::Replica(path))),
                Err(error) => self.damage.push(format!("{name}/{path}: {error}")),
            }
        }
        let (records, damaged) = records_on(&*disk)?;
        self.damage.extend(damaged.iter().map(|path| format!("{name}: {path} is torn or damaged")));
        let noted = BTreeSet::from_iter(records.iter().filter_map(|record| Some(record.note?.part)));
        for record in records {
            let rank = Rank {
                is_in_use: !record.is_kept(),
                lineage: record.note.map_or(lineage, |it| it.commit.lineage),
            };
            match record.note.ok_or_else(|| record.read(&*disk).and_then(|part| part.decode())) {
                Ok(note) => {
                    if record.is_kept() {
                        self.kept_tries.add_note(&note);
                    }
                    found.push((record.shard(), Some(note.uid), rank, Item::Note(note)));
                }
                Err(Ok(part)) => {
                    if record.is_kept() {
                        self.kept_tries.add_part(&part);
                    }
                    self.noted_in_place.extend(noted.get(&part.first_name));
                    found.push((record.shard(), part.uid, rank, Item::Part(record)));
                }
                Err(Err(error)) => self.damage.push(format!("{name}: {error}")),
            }
        }
        if !found.is_empty() {
            self.require_same_cluster(name, &*disk)?;
        }
        for (uid, end) in ended::read(&*disk)? {
            self.ends.entry(uid).and_modify(|known| *known = end.max(*known)).or_insert(end);
        }
        let (folder, erased) = (Arc::<str>::from(name), quarantine::erased::read(&*disk)?);
        for (shard, uid, rank, item) in found {
            self.uids.entry(shard.collection).or_default().extend(uid);
            uid.into_iter().for_each(|uid| _ = self.numbers.entry(uid).or_default().insert(shard.collection));
            let purge = uid.and_then(|uid| erased.get(&uid)).filter(|_| !rank.is_in_use);
            let erased_through = purge.copied().unwrap_or_default();
            let find = Find { folder: folder.clone(), disk: disk.clone(), uid, rank, item, erased_through };
            self.found.entry(shard).or_default().push(find);
        }
        Ok(())
    }

    /// Two clusters use the same numbers for their collections.
    fn require_same_cluster(&mut self, name: &str, disk: &dyn Disk) -> io::Result<()> {
        let Ok(Some(cluster)) = tideline_consensus::cluster_of(disk) else { return Ok(()) };
        match self.cluster.get_or_insert_with(|| (cluster, name.into())) {
            (first, _) if *first == cluster => Ok(()),
            (_, other) => Err(io::Error::other(format!("it is of another cluster than {other}"))),
        }
    }

    /// The collections, each with those of its shards of which anything was found.
    pub fn collections(&self) -> BTreeMap<SalvagedCollection, BTreeSet<ShardId>> {
        let mut collections = BTreeMap::<_, BTreeSet<_>>::new();
        for (shard, finds) in &self.found {
            for find in finds {
                collections.entry(self.owner_of(shard.collection, find)).or_default().insert(shard.shard);
            }
        }
        collections.into_iter().map(|(collection, shards)| (collection, shards::finest(shards))).collect()
    }

    /// Data from before version 5 goes with the uid that its number has got, unless that has several.
    fn owner_of(&self, id: CollectionId, find: &Find) -> SalvagedCollection {
        let uids = &self.uids[&id];
        let uid = find.uid.or(uids.first().copied().filter(|_| uids.len() == 1));
        SalvagedCollection { id: uid.and_then(|uid| self.numbers[&uid].last().copied()).unwrap_or(id), uid }
    }

    fn finds_of(&self, collection: SalvagedCollection) -> Finds<'_> {
        let numbers = collection.uid.map_or([collection.id].into(), |uid| self.numbers[&uid].clone());
        let mut all = Finds::new();
        for number in numbers {
            let [first, last] = [0, u32::MAX].map(|it| ShardRef { collection: number, shard: ShardId(it) });
            for (shard, finds) in self.found.range(first..=last) {
                let own = finds.iter().filter(|find| self.owner_of(number, find) == collection);
                own.for_each(|find| all.entry(shard.shard).or_default().push(find));
            }
        }
        all
    }

    /// What all generations of shards say about the documents of one, and the checkpoints that may be another
    /// collection's.
    fn evidence_of(
        &self,
        collection: SalvagedCollection,
        shard: ShardId,
        damage: &mut Vec<String>,
    ) -> (Evidence, NotedWrites, Vec<Checkpoint>) {
        let (finds, mut sources, mut strangers) = (self.finds_of(collection), Vec::new(), Vec::new());
        for (&source, own) in finds.iter().rev().filter(|it| shards::may_overlap(*it.0, shard)) {
            let mut evidence = Evidence::read(own, damage);
            strangers.extend(evidence.take_strangers());
            let mut noted = evidence.noted_writes(&self.noted_in_place);
            let bridges = bridges::find(&finds, source, &evidence.loose_ends(&noted), shard);
            noted.retain(|link, write| !(write.changes.is_empty() && bridges.contains_key(link)));
            for (link, _) in noted.iter().filter(|(_, write)| write.changes.is_empty()) {
                damage.push(format!("the part of write {} is on none of these disks", link.number));
            }
            sources.push(Source { shard: source, evidence, noted, bridges });
        }
        let (evidence, noted) = generations::joined(shard, sources, damage);
        (evidence, noted, strangers)
    }

    /// Whether a purge has reached all that was found of a shard. A note has no content.
    fn has_reached_all(&self, purge: Snapshot, collection: SalvagedCollection, shard: ShardId) -> bool {
        let finds = self.finds_of(collection).into_iter().filter(|it| shards::may_overlap(it.0, shard));
        finds.flat_map(|it| it.1).all(|it| matches!(it.item, Item::Note(_)) || purge <= it.erased_through)
    }

    /// Gives `take` all that is left of a shard, and returns its histories, the latest first.
    pub fn read<E: From<Error>>(
        &mut self,
        collection: SalvagedCollection,
        shard: ShardId,
        mut take: impl FnMut(Salvaged) -> Result<(), E>,
    ) -> Result<Vec<SalvagedHistory>, E> {
        let mut damage = Vec::new();
        let (evidence, noted, strangers) = self.evidence_of(collection, shard, &mut damage);
        damage.extend(strangers.iter().map(|it| format!("{} may be of another collection", it.path)));
        let histories = Histories::new(&evidence.checkpoints, &noted, &self.kept_tries);
        let gaps = histories.all.iter().filter_map(|history| history.gap);
        damage.extend(
            gaps.map(|number| {
                format!("write {number} is on none of these disks, and earlier ones may not be")
            }),
        );
        let blanks = BTreeSet::from_iter(histories.all.iter().flat_map(|history| &history.blanks));
        damage.extend(
            blanks
                .iter()
                .map(|(number, id)| format!("none of these disks has what write {number} made of {id}")),
        );
        let reached = histories.all.iter().map(|it| it.last.number).max().unwrap_or_default();
        let end = collection.uid.and_then(|uid| self.ends.get(&uid)).filter(|it| collection.id <= it.id);
        let missed_purge = end
            .map(|it| it.last_purge)
            .filter(|&it| reached < it && !self.has_reached_all(it, collection, shard));
        if let Some(purge) = missed_purge {
            damage.push(format!(
                "it has been closed or dropped, and these copies may lack its purge at write {purge}, so all are withheld. \
                 Restore it from its archive. If that is lost or lacks these writes, give only the folders with these copies, \
                 move their file `ended` aside, and repeat the purges"
            ));
        } else if let Some(end) = end.filter(|it| reached < it.last_write) {
            damage.push(format!(
                "it has been closed after write {}, and these copies may lack the last writes. Restore it from its archive",
                end.last_write
            ));
        }
        let place = format!("shard {shard} of collection {}", collection.id);
        self.damage.extend(damage.into_iter().map(|what| format!("{place}: {what}")));

        let mut unconfirmed = evidence.unconfirmed(&histories, &noted);
        let withheld = BTreeSet::from_iter(strangers.iter().flat_map(|it| &it.purges).map(|(id, _)| id));
        let unconfirmed_ids = Vec::from_iter(unconfirmed.keys().cloned());
        for id in histories.ids().into_iter().chain(&unconfirmed_ids).collect::<BTreeSet<_>>() {
            let findings = match withheld.contains(id) || missed_purge.is_some() {
                true => vec![Salvaged::Doubt(id.clone(), Doubt::Purged)],
                false => findings_of(id, &histories, unconfirmed.remove(id))?,
            };
            findings.into_iter().try_for_each(&mut take)?;
        }
        let describe = |history: &histories::History| SalvagedHistory {
            checkpoint: history.base.as_ref().map(|(it, view)| (it.path.clone(), view.snapshot())),
            last_write: history.last.number,
        };
        Ok(histories.all.iter().map(describe).collect())
    }
}

impl Evidence {
    /// The changes of the parts that neither a checkpoint nor a note names, in the order in which the parts were made.
    /// An id whose changes may all hold purged content has an empty list.
    fn unconfirmed(&self, histories: &Histories, noted: &NotedWrites) -> BTreeMap<DocId, Vec<Unconfirmed>> {
        let names = BTreeSet::from_iter(self.notes.iter().map(|(note, _)| note.part));
        let is_confirmed =
            |name| names.contains(name) || self.checkpoints.iter().any(|it| it.parts.contains(name));
        let mut parts = Vec::from_iter(self.parts.iter().filter(|part| !is_confirmed(&part.first_name)));
        parts.sort_by_key(|part| part.follows);
        // A client may have sent a purged write again, even after the purge.
        let mut purged: BTreeSet<Digest> =
            self.checkpoints.iter().flat_map(|it| &it.erased).copied().collect();
        let unsaved = noted.values().flat_map(|write| &write.changes);
        purged.extend(unsaved.filter(|it| histories.last_purge_of(it.id()).is_some()).map(Change::digest));
        let has_reached_notes = !self.notes.is_empty() || self.checkpoints.iter().any(|it| it.has_uid);
        let mut changes = BTreeMap::<DocId, Vec<_>>::new();
        for part in parts {
            let follows = part.follows.unwrap_or_default();
            let replaces_through =
                part.uid.is_none().then_some(if has_reached_notes { Snapshot(0) } else { follows });
            // Up to 0.5.0 a part doesn't say when it was made, so its purge may be later than every confirmed write.
            let may_be_latest = part.follows.is_none() && !has_reached_notes;
            for change in part.shares.iter().flat_map(|share| &share.changes) {
                let is_clear = histories.last_purge_of(change.id()).is_none_or(|purge| {
                    let is_later = purge <= follows && !histories.differ_in_purges_of(change.id());
                    // A salt hides whether it is what was purged.
                    let is_salted =
                        change.patch().is_some() || change.document().is_some_and(|it| it.salt.is_some());
                    is_later && !is_salted && !purged.contains(&change.digest())
                        || may_be_latest && matches!(change, Change::Purge(_))
                });
                let unconfirmed = || Unconfirmed { change: change.clone(), replaces_through };
                let listed = changes.entry(change.id().clone()).or_default();
                listed.extend((is_clear && !is_erased(change)).then(unconfirmed));
            }
        }
        changes
    }
}

/// The document, if there is one, and the doubts about it.
fn findings_of(
    id: &DocId,
    histories: &Histories,
    unconfirmed: Option<Vec<Unconfirmed>>,
) -> Result<Vec<Salvaged>> {
    let doubt = |doubt| Salvaged::Doubt(id.clone(), doubt);
    let versions = histories.versions_of(id)?;
    let has_purged = versions.contains(&Version::Purged);
    let mut versions = versions.into_iter().filter(|it| *it != Version::Purged).map(Version::document);
    let (mut document, others) = (versions.next().flatten(), Vec::from_iter(versions));
    let mut findings = Vec::from_iter((!others.is_empty()).then(|| doubt(Doubt::Forked(others))));
    findings.extend((has_purged && document.is_none()).then(|| doubt(Doubt::Purged)));
    if let Some(unconfirmed) = unconfirmed {
        let last_write = histories.last_write_to(id).unwrap_or_default();
        let applies = |it: &&Unconfirmed| Some(last_write) <= it.replaces_through;
        let applied = Vec::from_iter(unconfirmed.iter().filter(applies).map(|it| &it.change));
        if unconfirmed.iter().any(|it| it.replaces_through.is_some() && matches!(it.change, Change::Purge(_)))
        {
            return Ok(vec![doubt(Doubt::Purged)]);
        }
        let (confirmed, is_applied) = (document.clone(), !applied.is_empty());
        document = applied
            .into_iter()
            .fold(document.map_or(Version::Absent, Version::Present), Version::after)
            .document();
        let changes = unconfirmed.into_iter().map(|it| it.change).collect();
        findings.push(doubt(Doubt::Unconfirmed { confirmed, changes, is_applied }));
    }
    findings.extend(document.map(Salvaged::Document));
    Ok(findings)
}
