//! Lets a salvage read a collection whose shards were being split, so that the disks have several generations of them.
//!
//! A child's history is its parent's, less the changes to other ids. So what a parent's replicas say can be turned into
//! what the child's would have said, hash chains included. The two are then like any two replicas of one shard.

use std::collections::BTreeMap;

use tideline_model::{Change, DocId, ShardId, Snapshot};
use tideline_state::ChainLink;

use super::bridges::Bridges;
use super::checkpoint::extended;
use super::checkpoint::is_erased;
use super::evidence::{Evidence, fill_in};
use super::histories::{NotedWrite, NotedWrites};

/// What the disks have of one generation's shard.
pub(super) struct Source {
    pub shard: ShardId,
    pub evidence: Evidence,
    pub noted: NotedWrites,
    pub bridges: Bridges,
}

/// All that the sources say about the documents of `shard`, which lies within each of them.
///
/// The checkpoints come first, and then the noted writes of all generations in the order of their numbers. So whatever
/// a write follows is known by its turn, whichever generation has it.
pub(super) fn joined(
    shard: ShardId,
    sources: Vec<Source>,
    damage: &mut Vec<String>,
) -> (Evidence, NotedWrites) {
    let is_own = |id: &DocId| {
        shard.split_into().is_none_or(|count| ShardId::index_of(id.as_str(), count) == shard.index())
    };
    let (mut all, mut noted) = (Evidence::default(), NotedWrites::new());
    // For each link of another generation, this shard's last one up to it.
    let (mut links, mut writes) = (BTreeMap::new(), BTreeMap::<Snapshot, Vec<_>>::new());
    for Source { shard: source, mut evidence, noted: its_noted, mut bridges } in sources {
        if source == shard {
            noted = its_noted;
        } else {
            bridges.extend(evidence.narrow(is_own, damage));
            links.extend(bridges.into_iter().map(|(link, own)| ((source, link), own)));
            for (link, mut write) in its_noted {
                write.changes.retain(|change| is_own(change.id()));
                writes.entry(link.number).or_default().push((source, link, write));
            }
        }
        all.checkpoints.extend(evidence.checkpoints);
        all.parts.extend(evidence.parts);
        all.notes.extend(evidence.notes);
    }
    for mut same_number in writes.into_values() {
        same_number.sort_by_key(|(source, _, write)| !links.contains_key(&(*source, write.after)));
        for (source, link, write) in same_number {
            let after = links.get(&(source, write.after)).copied();
            links.extend(
                all.add_write(&mut noted, link.number, write, after).map(|own| ((source, link), own)),
            );
        }
    }
    noted.retain(|&link, _| !all.has_saved(link));
    (all, noted)
}

impl Evidence {
    /// Leaves only what is about some ids. Returns what has become of the links that it had saved.
    fn narrow(&mut self, is_own: impl Fn(&DocId) -> bool + Copy, damage: &mut Vec<String>) -> Bridges {
        let mut links = Bridges::from([Default::default()]);
        for whole in std::mem::take(&mut self.checkpoints) {
            match whole.share(is_own) {
                Ok(share) => {
                    links.extend(whole.links().map(|link| (link, share.last_through(link.number))));
                    self.checkpoints.extend((share.last().number > Snapshot(0)).then_some(share));
                }
                Err(error) => damage.push(format!("{}: {error}", whole.path)),
            }
        }
        for share in self.parts.iter_mut().flat_map(|part| &mut part.shares) {
            share.changes.retain(|change| is_own(change.id()));
        }
        links
    }

    /// Adds this shard's share of another generation's write, and returns its last link up to that, if it is known.
    fn add_write(
        &self,
        noted: &mut NotedWrites,
        number: Snapshot,
        mut write: NotedWrite,
        after: Option<ChainLink>,
    ) -> Option<ChainLink> {
        if write.changes.is_empty() {
            return after;
        }
        // If the earlier writes are on no disk, another generation may know this one. Otherwise it follows a gap.
        write.after =
            after.or_else(|| self.link_before(noted, number, &write.changes)).unwrap_or(write.after);
        let own = extended(write.after, number, &write.changes);
        let merged = noted.remove(&own).into_iter().fold(write, NotedWrite::merged);
        noted.insert(own, merged);
        Some(own)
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
        fill_in(fuller.changes.iter_mut(), copy.changes);
        Self { rank, is_beside_note, ..fuller }
    }
}
