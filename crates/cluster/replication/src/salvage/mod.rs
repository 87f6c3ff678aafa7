//! Reads documents out of the data folders of stopped nodes, without a log and without changing a file.
//!
//! A checkpoint holds only committed writes, in their order. A part says neither whether it was committed nor
//! when. So the parts that no checkpoint holds are applied in the order in which they were stored, and each
//! document that they touch is reported as *unconfirmed*.

mod order;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_index::{ShardStore as Index, View};
use tideline_model::{
    Change, CollectionId, Digest, DocId, Document, Error, ErrorCode, Lineage, Result, Snapshot,
};
use tideline_runtime::Disk;
use tideline_state::{ClusterId, Reign, ShardRef};

use self::order::{Order, merged};
use crate::parts::{KEPT, Record, ShardChanges, Unclaimed, is_erased, records_on};
use crate::{replica, unclaimed, unexplained};

const PAGE_BYTES: usize = 64 << 20;

/// What the data folders say of one id.
pub enum Salvaged {
    /// A checkpoint has the document, and no later part touches it.
    Saved(Document),
    /// As `Saved`, but the checkpoint may be of another collection, which was given the number of a lost one.
    Unrelated(Document),
    /// These `changes`, which may never have been committed, lead from `saved` to `latest`. `None` is no document.
    Unconfirmed { id: DocId, changes: Vec<Change>, saved: Option<Document>, latest: Option<Document> },
    /// A purge names the id, and nothing shows that what is left of it was written afterwards.
    Withheld(DocId),
}

/// The replicas and parts in some data folders.
#[derive(Default)]
pub struct Salvage {
    shards: BTreeMap<ShardRef, Vec<Holding>>,
    /// The cluster that the folders name, and the first of them that did.
    cluster: Option<(ClusterId, String)>,
    /// The newest lineage that any folder has followed.
    lineage: Lineage,
    /// For each collection that has been begun, whether its number may stand for two.
    is_ambiguous: BTreeMap<CollectionId, bool>,
    unclaimed: BTreeMap<Digest, Unclaimed>,
    /// What could not be read or is of another history, and so is missing from the result.
    pub damage: Vec<String>,
    /// For each shard that has been read, how many ids are left out unlisted because their parts pass for writes that
    /// were purged. That is wrong only if a twin of such a write was in flight from before its commit until after the purge.
    pub taken_for_purged: BTreeMap<ShardRef, usize>,
}

/// What one data folder has of one shard.
struct Holding {
    name: String,
    disk: Arc<dyn Disk>,
    /// The folders of replicas, each with whether it was kept because a log didn't explain it.
    replicas: Vec<(String, bool)>,
    parts: Vec<Record>,
    /// The lineage and the reign that the folder last followed, if it says.
    lineage: Option<Lineage>,
    reign: Option<Reign>,
    /// Whether it has kept or unclaimed parts that may be of another collection than the replicas in use.
    has_stray_parts: bool,
}

impl Holding {
    /// A folder that has not been started since a forced recovery has marked nothing, so this is made up for here.
    fn keep_if_before(&mut self, newest: Lineage) {
        if self.lineage.is_some_and(|own| own < newest) {
            self.replicas.iter_mut().for_each(|(_, is_kept)| *is_kept = true);
            self.has_stray_parts |= !self.parts.is_empty();
        }
    }
}

/// One replica's files, which have passed their checks.
struct Checkpoint {
    path: String,
    holding: usize,
    is_kept: bool,
    view: View,
    /// The digest of each write's changes.
    writes: BTreeMap<Snapshot, Digest>,
    /// The ids that have had a document, each with the last write that touched it.
    ids: BTreeMap<DocId, Snapshot>,
    purges: BTreeSet<(DocId, Snapshot)>,
    /// The digests of the changes whose content has been purged.
    erased: BTreeSet<Digest>,
}

impl Salvage {
    /// Adds a data folder, unless it is of another cluster. `name` stands for it in [`Self::damage`].
    pub fn add(&mut self, name: &str, disk: Arc<dyn Disk>) -> io::Result<()> {
        let mut found = BTreeMap::<ShardRef, (Vec<_>, Vec<Record>)>::new();
        // The collections that have gone on since the parts were kept.
        let mut continued = BTreeSet::new();
        for folder in disk.list(replica::FOLDER)? {
            let Some(shard) = folder.split('.').next().and_then(replica::shard_of) else { continue };
            let is_kept = folder.ends_with(KEPT) || !unexplained::marked(&*disk, [shard])?.is_empty();
            let path = format!("{}/{folder}", replica::FOLDER);
            continued.extend((!is_kept && unexplained::is_elder(&*disk, &path)).then_some(shard.collection));
            found.entry(shard).or_default().0.push((path, is_kept));
        }
        let (records, damaged) = records_on(&*disk)?;
        self.damage.extend(damaged.iter().map(|path| format!("{name}: {path} is torn or damaged")));
        records.into_iter().for_each(|record| found.entry(record.shard()).or_default().1.push(record));
        if !found.is_empty() {
            self.require_same_cluster(name, &*disk)?;
        }
        let unclaimed = unclaimed::read(&*disk)?;
        self.unclaimed.extend(&unclaimed);
        let stray = unclaimed.values().filter(|part| part.may_be_of_another_collection());
        let stray: BTreeSet<ShardRef> = stray.map(|part| part.shard).collect();
        let (lineage, reign) = unexplained::history_of(&*disk)?;
        for (shard, (replicas, parts)) in found {
            let has_stray_parts = stray.contains(&shard)
                || !continued.contains(&shard.collection) && parts.iter().any(Record::is_kept);
            let (name, disk) = (name.into(), disk.clone());
            let holding = Holding { name, disk, replicas, parts, lineage, reign, has_stray_parts };
            self.shards.entry(shard).or_default().push(holding);
        }
        self.lineage = self.lineage.max(lineage.unwrap_or_default());
        self.shards.values_mut().flatten().for_each(|holding| holding.keep_if_before(self.lineage));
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

    pub fn shards(&self) -> Vec<ShardRef> {
        self.shards.keys().copied().collect()
    }

    /// Gives `take` all that is left of a shard, and returns the path and the last write of the checkpoint
    /// that was read, if there was one.
    pub fn read<E: From<Error>>(
        &mut self,
        shard: ShardRef,
        mut take: impl FnMut(Salvaged) -> Result<(), E>,
    ) -> Result<Option<(String, Snapshot)>, E> {
        let own = self.shards.iter().filter(|(it, _)| it.collection == shard.collection);
        let own: Vec<&[Holding]> = own.map(|(_, holdings)| &holdings[..]).collect();
        let may_be_two = || kept_may_be_another(&own) || folders_may_disagree(&own);
        let is_ambiguous = *self.is_ambiguous.entry(shard.collection).or_insert_with(may_be_two);
        let holdings = self.shards.remove(&shard).unwrap_or_default();
        let checkpoints = open_checkpoints(&holdings, &mut self.damage);
        let best = best_of(&checkpoints);
        let is_unrelated = is_ambiguous && best.is_some_and(|best| !best.is_kept);
        let untouched = if is_unrelated { Salvaged::Unrelated } else { Salvaged::Saved };
        if let Some(best) = best {
            let name = |it: &Checkpoint| format!("{} is of another history than {}", it.path, best.path);
            self.damage.extend(checkpoints.iter().filter(|it| !it.leads_to(best)).map(name));
        }
        let mut unsaved = self.unsaved_changes(&holdings, &checkpoints, best);
        let purges = checkpoints.iter().flat_map(|checkpoint| &checkpoint.purges);
        let foreign = purges.filter(|purge| best.is_none_or(|best| !best.purges.contains(purge)));
        let mut withheld: BTreeSet<DocId> = foreign.map(|purge| purge.0.clone()).collect();
        withheld.append(&mut unsaved.purged);
        let is_unlisted = |id: &&DocId| !unsaved.changes.contains_key(id) && !withheld.contains(id);
        self.taken_for_purged.insert(shard, unsaved.taken_for_purged.iter().filter(is_unlisted).count());
        let mut ids: BTreeSet<&DocId> = best.iter().flat_map(|best| best.ids.keys()).collect();
        ids.extend(unsaved.changes.keys().chain(&withheld));
        for id in ids {
            let saved = match best.map_or(Ok(None), |best| best.view.document(id)) {
                Ok(saved) if !withheld.contains(id) => saved,
                Err(error) if error.code != ErrorCode::SnapshotPurged => return Err(error.into()),
                _ => {
                    take(Salvaged::Withheld(id.clone()))?;
                    continue;
                }
            };
            match unsaved.changes.get(id) {
                Some(changes) => {
                    let latest = changes.iter().fold(saved.clone(), changed);
                    take(Salvaged::Unconfirmed { id: id.clone(), changes: changes.clone(), saved, latest })?
                }
                // A lost collection's part passes for saved if the new one was sent the same write.
                None if is_unrelated && saved.is_none() => {
                    take(Salvaged::Unconfirmed { id: id.clone(), changes: Vec::new(), saved, latest: None })?
                }
                None => saved.map_or(Ok(()), |document| take(untouched(document)))?,
            }
        }
        Ok(best.map(|best| (best.path.clone(), best.last_write())))
    }

    fn unsaved_changes(
        &mut self,
        holdings: &[Holding],
        checkpoints: &[Checkpoint],
        best: Option<&Checkpoint>,
    ) -> Unsaved {
        let writes = best.iter().flat_map(|best| &best.writes);
        let numbers: BTreeMap<Digest, Snapshot> = writes.map(|(&number, &digest)| (digest, number)).collect();
        let mut verdicts = Verdicts::default();
        for (place, holding) in holdings.iter().enumerate() {
            let own = checkpoints
                .iter()
                .filter(|it| it.holding == place && best.is_some_and(|best| it.leads_to(best)));
            let own = own.map(Checkpoint::last_write).max().unwrap_or_default();
            verdicts.add(self.read_parts(holding, &numbers), own, best);
        }
        verdicts.into_unsaved(best, &self.unclaimed)
    }

    /// Decodes a folder's parts of a shard, each at the first place where it is stored intact.
    fn read_parts(&mut self, holding: &Holding, numbers: &BTreeMap<Digest, Snapshot>) -> Vec<StoredPart> {
        let mut seen = BTreeSet::new();
        let mut parts = Vec::new();
        for record in &holding.parts {
            match record.read(&*holding.disk).and_then(|part| Ok((part.name, part.decode()?))) {
                Ok((name, (shares, follows))) if seen.insert(name) => {
                    let number_of = |share: &ShardChanges| numbers.get(&digest_of(&share.changes)).copied();
                    let numbers = shares.iter().map(number_of).collect();
                    let changes = shares.into_iter().flat_map(|share| share.changes).collect();
                    parts.push(StoredPart { name, numbers, follows, changes });
                }
                Ok(_) => {}
                Err(error) => self.damage.push(format!("{}: {error}", holding.name)),
            }
        }
        parts
    }
}

impl Checkpoint {
    fn read(view: View, path: String, holding: usize, is_kept: bool) -> Result<Self> {
        let (writes, ids, purges, erased) = Default::default();
        let mut checkpoint = Self { path, holding, is_kept, view, writes, ids, purges, erased };
        let mut after = Snapshot(0);
        while after < checkpoint.view.snapshot() {
            let page = checkpoint.view.history(after, PAGE_BYTES)?;
            page.writes.iter().for_each(|(number, write)| checkpoint.note(*number, &write.changes));
            after = page.through;
        }
        Ok(checkpoint)
    }

    fn note(&mut self, number: Snapshot, changes: &[Change]) {
        self.writes.insert(number, digest_of(changes));
        for change in changes {
            if change.document().is_some() || self.ids.contains_key(change.id()) {
                self.ids.insert(change.id().clone(), number);
            }
            match change {
                Change::Purge(id) => self.purges.insert((id.clone(), number)),
                Change::Erased { .. } | Change::ErasedPatch { .. } => self.erased.insert(change.digest()),
                Change::Upsert(_) | Change::Delete(_) | Change::Patch(_) => continue,
            };
        }
    }

    fn last_write(&self) -> Snapshot {
        self.writes.keys().next_back().copied().unwrap_or_default()
    }

    /// Whether a change may hold purged content, if its part is on a node whose checkpoint ends at `own`.
    /// A client may have sent a purged write again, and a node that missed a purge has not swept its parts.
    fn may_have_purged(&self, change: &Change, own: Snapshot) -> bool {
        self.erased.contains(&change.digest()) || self.purges_after(change.id(), own).next().is_some()
    }

    /// Whether a part that looks like a saved write is a repeat of it. Parts are freed oldest first. So it is one
    /// if its node has saved a later write to one of its ids, and that write is no longer `in_parts`.
    fn is_repeated_by(&self, part: &StoredPart, own: Snapshot, in_parts: &BTreeSet<Snapshot>) -> bool {
        let is_freed =
            |&last: &Snapshot| Some(last) > part.number() && last <= own && !in_parts.contains(&last);
        !part.has_patch() && part.changes.iter().filter_map(|change| self.ids.get(change.id())).any(is_freed)
    }

    /// The names of those of a node's parts that look like saved writes, but were stored after the last saved write to
    /// one of their ids. That shows a repeat even on a node that has saved neither. Each part is taken for the earliest
    /// write that it can be.
    fn late_among(&self, parts: &[StoredPart]) -> Vec<Digest> {
        let writes: BTreeSet<_> = self.writes.iter().map(|(&number, &digest)| (digest, number)).collect();
        let mut reached = BTreeMap::<&DocId, Snapshot>::new();
        let mut late = Vec::new();
        for part in parts {
            let Some(digest) = part.number().map(|number| self.writes[&number]) else { continue };
            let ids = || part.changes.iter().map(Change::id);
            let after = ids().filter_map(|id| reached.get(id)).max().map_or(0, |number| number.0 + 1);
            let is_at_last = |id| self.ids.get(id).is_some_and(|last| reached.get(id) >= Some(last));
            match writes.range((digest, Snapshot(after))..=(digest, Snapshot(u64::MAX))).next() {
                Some(&(_, number)) => reached.extend(ids().map(|id| (id, number))),
                None if !part.has_patch() && ids().any(is_at_last) => late.push(part.name),
                None => {}
            }
        }
        late
    }

    /// The ids that a node's parts would change if they were committed after this checkpoint. Any part may be a repeat,
    /// wherever it lies and whatever its node has saved, so this rests on no guess about their order.
    ///
    /// The second set has the ids that only a part would bring back which seems to be a purged write itself. They are
    /// kept apart, or an old copy and a sweep that is under way would list every purged id.
    fn maybe_changed_by(&self, parts: &[StoredPart]) -> (BTreeSet<DocId>, BTreeSet<DocId>) {
        let (mut doubted, mut taken_for_purged) = (BTreeSet::new(), BTreeSet::new());
        for part in parts {
            let is_purged = part.precedes_its_write() && self.has_erased(part);
            for change in &part.changes {
                let Some(last) = self.last_write_to(change.id()) else { continue };
                if part.numbers.contains(&Some(last)) || doubted.contains(change.id()) {
                    continue;
                }
                if change.document().is_some() && !is_purged || self.view.has(change.id()) {
                    doubted.insert(change.id().clone());
                } else if change.document().is_some() {
                    taken_for_purged.insert(change.id().clone());
                }
            }
        }
        (doubted, taken_for_purged)
    }

    /// The ids that are in a part with purged content which a node has stored after their removal. It has saved up to `own`.
    /// This shows a repeat even if it was made before the purged write was committed.
    fn maybe_written_again(&self, parts: &[StoredPart], own: Snapshot) -> BTreeSet<DocId> {
        let (mut removed, mut again) = (BTreeSet::new(), BTreeSet::new());
        for part in parts {
            let is_purged = self.has_erased(part);
            for id in part.changes.iter().map(Change::id) {
                let purge = self.purges_after(id, Snapshot(0)).next_back();
                let Some(removal) = purge.or_else(|| self.last_write_to(id)) else { continue };
                if part.numbers.contains(&Some(removal)) {
                    removed.insert(id);
                    again.remove(id);
                } else if is_purged && (removal <= own || removed.contains(id)) {
                    again.insert(id.clone());
                }
            }
        }
        again
    }

    fn has_erased(&self, part: &StoredPart) -> bool {
        !self.erased.is_empty() && part.changes.iter().any(|change| self.erased.contains(&change.digest()))
    }

    /// An id whose documents have all been erased is known only by its purges.
    fn last_write_to(&self, id: &DocId) -> Option<Snapshot> {
        self.ids.get(id).copied().or_else(|| self.purges_after(id, Snapshot(0)).next_back())
    }

    fn purges_after(&self, id: &DocId, after: Snapshot) -> impl DoubleEndedIterator<Item = Snapshot> {
        let [from, to] = [after.0 + 1, u64::MAX].map(|number| (id.clone(), Snapshot(number)));
        self.purges.range(from..=to).map(|(_, number)| *number)
    }

    /// Whether `other` is of the same history, and has got at least as far.
    fn leads_to(&self, other: &Self) -> bool {
        self.writes.last_key_value().is_none_or(|(number, digest)| other.writes.get(number) == Some(digest))
    }
}

fn open_checkpoints(holdings: &[Holding], damage: &mut Vec<String>) -> Vec<Checkpoint> {
    let mut checkpoints = Vec::new();
    for (place, holding) in holdings.iter().enumerate() {
        for (folder, is_kept) in &holding.replicas {
            let path = format!("{}/{folder}", holding.name);
            let view = Index::view_of_files(holding.disk.clone(), folder);
            match view.and_then(|view| Checkpoint::read(view, path.clone(), place, *is_kept)) {
                Ok(checkpoint) => checkpoints.push(checkpoint),
                Err(error) => damage.push(format!("{path}: {error}")),
            }
        }
    }
    checkpoints
}

/// Whether what is kept under this number may be of another collection than the replicas in use. A number is a position
/// of the log, so a log that went back can give it again. A write that both sides have saved shows that it has not.
/// A part with the same changes as a saved write does not, since a client may have sent its lost writes again.
fn kept_may_be_another(shards: &[&[Holding]]) -> bool {
    let has_kept = |holding: &Holding| holding.replicas.iter().any(|(_, is_kept)| *is_kept);
    let mut has_kept_write = shards.iter().copied().flatten().any(|holding| holding.has_stray_parts);
    for holdings in shards.iter().filter(|holdings| holdings.iter().any(has_kept)) {
        let checkpoints = open_checkpoints(holdings, &mut Vec::new());
        let first_writes = |is_kept| -> BTreeSet<_> {
            let side = checkpoints.iter().filter(|it| it.is_kept == is_kept);
            side.filter_map(|it| it.writes.first_key_value()).collect()
        };
        let kept = first_writes(true);
        if !kept.is_disjoint(&first_writes(false)) {
            return false;
        }
        has_kept_write |= !kept.is_empty();
    }
    has_kept_write
}

/// Whether folders that mark nothing as kept may still have different collections under one number, as when one has not
/// been started since its log was put back. One leader's log never goes back, so folders of the same reign agree.
fn folders_may_disagree(shards: &[&[Holding]]) -> bool {
    let all = || shards.iter().copied().flatten();
    let reigns: BTreeSet<_> = all().map(|holding| holding.reign).collect();
    if reigns.len() == 1 && !reigns.contains(&None) {
        return false;
    }
    let mut with_writes = Vec::new();
    for holdings in shards {
        let mut first_writes = BTreeSet::new();
        for checkpoint in &open_checkpoints(holdings, &mut Vec::new()) {
            let Some((&number, &digest)) = checkpoint.writes.first_key_value() else { continue };
            first_writes.insert((number, digest));
            with_writes.push(&holdings[checkpoint.holding].disk);
        }
        if first_writes.len() > 1 {
            return true;
        }
    }
    let has_saved = |holding: &Holding| with_writes.iter().any(|disk| Arc::ptr_eq(disk, &holding.disk));
    all().any(|holding| !holding.parts.is_empty() && !has_saved(holding))
}

/// The checkpoint that has got furthest. After a forced recovery there are two histories, and the one that
/// the log has lost is wanted, since the cluster still serves the other.
fn best_of(checkpoints: &[Checkpoint]) -> Option<&Checkpoint> {
    let is_lost =
        |it: &Checkpoint| it.is_kept && !checkpoints.iter().any(|live| !live.is_kept && it.leads_to(live));
    checkpoints.iter().max_by_key(|it| (is_lost(it), it.last_write()))
}

struct StoredPart {
    name: Digest,
    /// For each of its shares, the last write in the best checkpoint that made exactly those changes.
    numbers: Vec<Option<Snapshot>>,
    /// The shard's last write when the part was made, unless an earlier program made it.
    follows: Option<Snapshot>,
    changes: Vec<Change>,
}

impl StoredPart {
    fn number(&self) -> Option<Snapshot> {
        *self.numbers.last()?
    }

    /// Whether it was made before the saved write that it looks like was committed, and so may well be that write.
    fn precedes_its_write(&self) -> bool {
        self.follows.zip(self.number()).is_some_and(|(follows, number)| follows < number)
    }

    fn has_patch(&self) -> bool {
        self.changes.iter().any(|change| change.patch().is_some())
    }
}

/// The names of those of a node's parts that the best checkpoint holds. The node's own ends at `own`.
///
/// A client may repeat an earlier write exactly, such as a delete. So a part that looks like a saved write
/// counts as a new one if it was stored after the part of `own`. Patches are salted, and so are never repeated.
fn saved_among(parts: &[StoredPart], own: Snapshot) -> impl Iterator<Item = Digest> {
    let end = parts.iter().position(|part| part.number() == Some(own));
    let is_saved = move |(place, part): &(usize, &StoredPart)| {
        part.number().is_some_and(|number| number > own || Some(*place) <= end || part.has_patch())
    };
    parts.iter().enumerate().filter(is_saved).map(|(_, part)| part.name)
}

/// What the nodes' parts of a shard say about which of them the best checkpoint holds.
#[derive(Default)]
struct Verdicts {
    /// Each part, with the last write of the furthest node that has it, and whether that node takes it for saved.
    parts: BTreeMap<Digest, (StoredPart, (Snapshot, bool))>,
    in_parts: BTreeSet<Snapshot>,
    orders: Vec<(Snapshot, Vec<Digest>)>,
    late: BTreeSet<Digest>,
    doubted: BTreeSet<DocId>,
    taken_for_purged: BTreeSet<DocId>,
}

impl Verdicts {
    /// Adds the parts of a node whose own checkpoint ends at `own`.
    fn add(&mut self, stored: Vec<StoredPart>, own: Snapshot, best: Option<&Checkpoint>) {
        let saved: BTreeSet<Digest> = saved_among(&stored, own).collect();
        self.late.extend(best.iter().flat_map(|best| best.late_among(&stored)));
        let (doubted, taken_for_purged) = best.map(|best| best.maybe_changed_by(&stored)).unwrap_or_default();
        self.doubted.extend(doubted);
        self.taken_for_purged.extend(taken_for_purged);
        self.doubted.extend(best.iter().flat_map(|best| best.maybe_written_again(&stored, own)));
        self.orders.push((own, stored.iter().map(|part| part.name).collect()));
        for part in stored {
            self.in_parts.extend(part.numbers.iter().flatten());
            // A node that is behind takes a repeat for the write itself, so the furthest one decides.
            let verdict = (own, saved.contains(&part.name));
            let (_, furthest) = self.parts.entry(part.name).or_insert((part, verdict));
            *furthest = verdict.max(*furthest);
        }
    }

    /// The parts that `best` holds, each with its write's number.
    fn saved_in(&self, best: &Checkpoint) -> BTreeMap<Digest, Snapshot> {
        let saved = self.parts.values().filter(|(part, (own, is_saved))| {
            let is_late = self.late.contains(&part.name) && part.number() > Some(*own);
            *is_saved && !is_late && !best.is_repeated_by(part, *own, &self.in_parts)
        });
        saved.filter_map(|(part, _)| Some((part.name, part.number()?))).collect()
    }

    fn into_unsaved(mut self, best: Option<&Checkpoint>, unclaimed: &BTreeMap<Digest, Unclaimed>) -> Unsaved {
        let saved = best.map(|best| self.saved_in(best)).unwrap_or_default();
        let orders = self.orders.into_iter().map(|(own, names)| Order::new(own, names, &saved)).collect();
        let mut unsaved =
            Unsaved { doubted: self.doubted, taken_for_purged: self.taken_for_purged, ..Unsaved::default() };
        for (part, (own, _)) in merged(orders).iter().filter_map(|name| self.parts.remove(name)) {
            let is_saved = saved.contains_key(&part.name);
            // An unclaimed part may be weeks old, and must not undo what has been saved since.
            let unclaimed = unclaimed.get(&part.name).filter(|_| !is_saved);
            let found_at = unclaimed.map(|it| it.found_at);
            let no_later_than = found_at.map(|at| part.number().map_or(at, |number| number.min(at)));
            // Its node may have saved a purge, and not yet have compared the two.
            let own = unclaimed.map_or(own, |it| it.stored_after.min(own));
            for change in part.changes {
                if best.zip(no_later_than).is_some_and(|(best, at)| best.ids.get(change.id()) > Some(&at)) {
                    unsaved.changes.entry(change.id().clone()).or_default();
                    continue;
                }
                // What is left of a purged document in such a part must not pass for a removal of a later one.
                let is_purged = unclaimed.is_some() && is_erased(&change)
                    || best.is_some_and(|best| best.may_have_purged(&change, own));
                unsaved.add(change, is_saved, is_purged);
            }
        }
        unsaved.doubted.iter().for_each(|id| _ = unsaved.changes.entry(id.clone()).or_default());
        unsaved
    }
}

/// The changes that come after the best checkpoint.
#[derive(Default)]
struct Unsaved {
    changes: BTreeMap<DocId, Vec<Change>>,
    purged: BTreeSet<DocId>,
    /// The ids that are unconfirmed even without `changes`, since a part was left out on a guess about its order.
    doubted: BTreeSet<DocId>,
    /// See [`Salvage::taken_for_purged`].
    taken_for_purged: BTreeSet<DocId>,
}

impl Unsaved {
    /// A saved change counts too if it follows an unsaved one, which then was probably never committed.
    /// One that `is_purged` only makes its id unconfirmed.
    fn add(&mut self, change: Change, is_saved: bool, is_purged: bool) {
        match change {
            Change::Purge(id) if is_saved => self.doubted.extend(self.changes.remove(&id).map(|_| id)),
            Change::Purge(id) => _ = self.purged.insert(id),
            _ if is_saved && !self.changes.contains_key(change.id()) => {}
            _ => self.changes.entry(change.id().clone()).or_default().extend((!is_purged).then_some(change)),
        }
    }
}

fn changed(document: Option<Document>, change: &Change) -> Option<Document> {
    match change {
        Change::Upsert(new) => Some(new.clone()),
        Change::Patch(patch) => document.map(|mut document| {
            patch.edit.apply(&mut document.attributes);
            document
        }),
        Change::Delete(_) | Change::Purge(_) | Change::Erased { .. } | Change::ErasedPatch { .. } => None,
    }
}

fn digest_of(changes: &[Change]) -> Digest {
    Digest::of_set(changes.iter().map(Change::digest))
}
