//! Lets a salvage read a collection whose shards were being split, so that the disks have several generations of them.
//!
//! A child's history is its parent's, less the changes to other ids. So what a parent's replicas say can be turned into
//! what the child's would have said, hash chains included. The two are then like any two replicas of one shard.

use std::collections::{BTreeMap, BTreeSet};

use tideline_index::ShardStore as Index;
use tideline_model::{Change, Digest, DocId, Result, ShardId, Snapshot};
use tideline_state::ChainLink;

use super::checkpoint::{extended, for_each_write};
use super::histories::{NotedWrite, NotedWrites};
use super::{Evidence, Find, Item, is_erased};

/// Shards that have each document of those `found` once, and of which each lies within one shard of every generation.
pub(super) fn finest(found: BTreeSet<ShardId>) -> BTreeSet<ShardId> {
    let generations = BTreeSet::from_iter(found.iter().map(|shard| shard.split_into()));
    let Some(&Some(most)) = generations.last().filter(|_| generations.len() > 1) else { return found };
    let fits_all = |count: &u32| generations.iter().flatten().all(|&it| count.is_multiple_of(it));
    // Without such a number, the children of a cancelled split merely seem to have other histories.
    let count = (most..=u16::MAX.into()).find(fits_all).unwrap_or(most);
    (0..count).map(|index| ShardId::after_split(index, count)).collect()
}

/// Whether `found` may have documents of the shard `wanted`. A shard that no split has made doesn't say how many
/// there were, but that number divides every later one.
pub(super) fn may_overlap(found: ShardId, wanted: ShardId) -> bool {
    let Some(count) = wanted.split_into() else { return found == wanted };
    let mut divisors = (1..=count).filter(|&it| count.is_multiple_of(it));
    match found.split_into() {
        Some(own) => divisors.all(|it| !own.is_multiple_of(it) || found.index() % it == wanted.index() % it),
        None => divisors.any(|it| wanted.index() % it == found.index()),
    }
}

/// What the disks have of an earlier generation's shard.
pub(super) struct Ancestor {
    pub evidence: Evidence,
    pub noted: NotedWrites,
    /// Links of its hash chain that the latest checkpoints of its descendants lead through.
    pub continued: BTreeSet<ChainLink>,
}

/// Computes the links of a shard's hash chain from checkpoints of its descendants, which are `count` in all. If one of
/// those is missing, the result merely has links that nothing names.
pub(super) fn links_from<'a>(
    descendants: impl Iterator<Item = &'a Find>,
    shard: ShardId,
    count: u32,
) -> Result<BTreeSet<ChainLink>> {
    let mut changes = BTreeSet::new();
    for find in descendants {
        let Item::Replica(path) = &find.item else { continue };
        let Ok(view) = Index::view_of_files(find.disk.clone(), path) else { continue };
        for_each_write(&view, |number, write| {
            changes.extend(
                write.iter().map(|it| (number, it.digest(), ShardId::index_of(it.id().as_str(), count))),
            )
        })?;
    }
    let may_be_count = |&it: &u32| count.is_multiple_of(it) && shard.split_into().is_none_or(|own| own == it);
    let mut links = BTreeSet::new();
    for shards in (shard.index() + 1..count).filter(may_be_count) {
        let (own, mut chain) =
            (Vec::from_iter(changes.iter().filter(|it| it.2 % shards == shard.index())), Digest::default());
        for write in own.chunk_by(|a, b| a.0 == b.0) {
            chain = chain.then(write[0].0, Digest::of_set(write.iter().map(|change| change.1)));
            links.insert(ChainLink { number: write[0].0, chain });
        }
    }
    Ok(links)
}

impl Evidence {
    /// Whether some noted write lacks its part, or follows one that neither a checkpoint nor a note has. The notes of a
    /// lost history are kept, but the checkpoint that they rely on is deleted when its shard is split.
    pub(super) fn has_gap(&self, noted: &NotedWrites) -> bool {
        let is_known =
            |link| link == ChainLink::default() || noted.contains_key(&link) || self.has_saved(link);
        noted.values().any(|write| write.changes.is_empty() || !is_known(write.after))
    }

    /// Adds what an earlier generation says about the documents of `shard`.
    pub(super) fn add_share(
        &mut self,
        noted: &mut NotedWrites,
        shard: ShardId,
        Ancestor { evidence: parent, noted: parents_noted, continued }: Ancestor,
        damage: &mut Vec<String>,
    ) {
        let count = shard.split_into().expect("a split made the shard");
        let is_own = |id: &DocId| ShardId::index_of(id.as_str(), count) == shard.index();
        // For each of the parent's links, the child's last one up to it.
        let mut links = BTreeMap::from([(ChainLink::default(), ChainLink::default())]);
        let latest = self.checkpoints.iter().max_by_key(|it| (it.rank, it.last()));
        let own_link = |link: ChainLink| latest.map(|it| it.last_through(link.number)).unwrap_or_default();
        links.extend(continued.into_iter().map(|link| (link, own_link(link))));
        for whole in &parent.checkpoints {
            match whole.share(is_own) {
                Ok(share) => {
                    links.extend(whole.links().map(|link| (link, share.last_through(link.number))));
                    self.checkpoints.extend((share.last().number > Snapshot(0)).then_some(share));
                }
                Err(error) => damage.push(format!("{}: {error}", whole.path)),
            }
        }
        for (link, mut write) in parents_noted {
            write.changes.retain(|change| is_own(change.id()));
            let after = links.get(&write.after).copied();
            if write.changes.is_empty() {
                links.extend(after.map(|after| (link, after)));
                continue;
            }
            // If the parent's earlier writes are on no disk, the child may know this one. Otherwise it follows a gap.
            write.after =
                after.or_else(|| self.link_before(noted, link.number, &write.changes)).unwrap_or(write.after);
            let own = extended(write.after, link.number, &write.changes);
            links.insert(link, own);
            let merged = noted.remove(&own).into_iter().fold(write, NotedWrite::merged);
            noted.insert(own, merged);
        }
        noted.retain(|&link, _| !self.has_saved(link));
        for mut part in parent.parts {
            part.shares.iter_mut().for_each(|share| share.changes.retain(|change| is_own(change.id())));
            self.parts.push(part);
        }
        self.notes.extend(parent.notes);
    }

    /// What precedes the write with this number and these changes, if it is known.
    fn link_before(&self, noted: &NotedWrites, number: Snapshot, changes: &[Change]) -> Option<ChainLink> {
        let saved = self.checkpoints.iter().map(|it| it.last_through(Snapshot(number.0 - 1)));
        let same = noted
            .range(ChainLink { number, ..ChainLink::default() }..)
            .take_while(|it| it.0.number == number);
        saved.chain(same.map(|(_, write)| write.after)).find(|&before| {
            let link = extended(before, number, changes);
            self.has_saved(link) || noted.contains_key(&link)
        })
    }
}

impl NotedWrite {
    /// Joins what two generations know of one write.
    fn merged(self, other: Self) -> Self {
        let (rank, is_beside_note) = (self.rank.max(other.rank), self.is_beside_note || other.is_beside_note);
        let erased = |write: &Self| write.changes.iter().filter(|change| is_erased(change)).count();
        let (mut fuller, copy) = if erased(&other) < erased(&self) { (other, self) } else { (self, other) };
        super::fill_in(fuller.changes.iter_mut(), copy.changes);
        Self { rank, is_beside_note, ..fuller }
    }
}
