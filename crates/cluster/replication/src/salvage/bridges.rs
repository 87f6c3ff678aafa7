//! Finds out which writes a link of a shard's hash chain stands for, when that shard's own files don't say.
//!
//! A child has notes before it has a checkpoint, and a parent's kept notes outlast its checkpoints. The writes before
//! them are then in other generations' files. So the shard's chain is computed from those, and only a link that comes
//! out with the same hash counts as explained.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{Change, Digest, ShardId, Snapshot};
use tideline_state::ChainLink;

use super::checkpoint::{Rank, for_each_write};
use super::evidence::{Evidence, Finds};
use super::shards::may_overlap;

/// For some links of one shard, the last link up to each in a finer shard.
pub(super) type Bridges = BTreeMap<ChainLink, ChainLink>;

/// A change's write and digest, and which of the finest shards has its id.
type Trace = (Snapshot, Digest, u32);

/// Explains those of the `wanted` links of `source` that it can, as links of `shard`, which is one of the finest.
pub(super) fn find(finds: &Finds, source: ShardId, wanted: &BTreeSet<ChainLink>, shard: ShardId) -> Bridges {
    let mut bridges = Bridges::new();
    let has_other_generation = finds.keys().any(|it| it.split_into() != source.split_into());
    let Some((last, count)) = wanted.last().zip(shard.split_into()).filter(|_| has_other_generation) else {
        return bridges;
    };
    let traces = traces_by_rank(finds, source, last.number, count);
    // A shard that no split has made doesn't say how many there were.
    let may_be_count =
        |&it: &u32| count.is_multiple_of(it) && source.split_into().is_none_or(|own| own == it);
    // The files of a history and of all later ones lack what earlier forces lost, unless a force has brought that back.
    let choices = traces.keys().flat_map(|rank| [traces.range(rank..), traces.range(rank..=rank)]);
    for choice in choices {
        let all = BTreeSet::from_iter(choice.flat_map(|(_, traces)| traces));
        for shards in (source.index() + 1..=count).filter(may_be_count) {
            let own = Vec::from_iter(all.iter().map(|it| **it).filter(|it| it.2 % shards == source.index()));
            bridges.extend(links_of(&own, shard).filter(|(link, _)| wanted.contains(link)));
            if bridges.len() == wanted.len() {
                return bridges;
            }
        }
    }
    bridges
}

/// The confirmed changes up to the write `through` in all shards that may have documents of `source`. Damage is passed
/// over, since it is named when its own shard is read.
fn traces_by_rank(
    finds: &Finds,
    source: ShardId,
    through: Snapshot,
    count: u32,
) -> BTreeMap<Rank, BTreeSet<Trace>> {
    let mut traces = BTreeMap::<_, BTreeSet<_>>::new();
    let mut add = |rank, number, changes: &[Change]| {
        let trace = |it: &Change| (number, it.digest(), ShardId::index_of(it.id().as_str(), count));
        traces.entry(rank).or_default().extend(changes.iter().filter(|_| number <= through).map(trace));
    };
    for (_, finds) in finds.iter().filter(|(other, _)| may_overlap(**other, source)) {
        let evidence = Evidence::read(finds, &mut Vec::new());
        for it in &evidence.checkpoints {
            _ = for_each_write(&it.view, |number, changes| add(it.rank, number, &changes));
        }
        for (link, write) in evidence.noted_writes(&BTreeSet::new()) {
            add(write.rank, link.number, &write.changes);
        }
    }
    traces
}

/// The hash chain of these changes, which are in the order of their writes, beside that of those which `shard` has.
fn links_of(traces: &[Trace], shard: ShardId) -> impl Iterator<Item = (ChainLink, ChainLink)> {
    let extended = |before: ChainLink, number, digests: Vec<Digest>| match digests.is_empty() {
        true => before,
        false => ChainLink { number, chain: before.chain.then(number, Digest::of_set(digests)) },
    };
    traces.chunk_by(|a, b| a.0 == b.0).scan(Default::default(), move |(whole, share), write| {
        let own = write.iter().filter(|it| it.2 == shard.index());
        *whole = extended(*whole, write[0].0, write.iter().map(|it| it.1).collect());
        *share = extended(*share, write[0].0, own.map(|it| it.1).collect());
        Some((*whole, *share))
    })
}
