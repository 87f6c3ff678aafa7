//! How the shards of different generations lie in each other.

use std::collections::BTreeSet;

use tideline_model::ShardId;

/// Shards that have each document of those `found` once, and of which each lies within one shard of every generation.
pub(super) fn finest(found: BTreeSet<ShardId>) -> BTreeSet<ShardId> {
    let generations = BTreeSet::from_iter(found.iter().map(|shard| shard.split_into()));
    let Some(&Some(most)) = generations.last().filter(|_| generations.len() > 1) else { return found };
    let fits_all = |count: &u32| generations.iter().flatten().all(|&it| count.is_multiple_of(it));
    // Without such a number, the children of a cancelled split merely seem to have other histories.
    let count = (most..=u16::MAX.into()).find(fits_all).unwrap_or(most);
    (0..count).map(|index| ShardId::after_split(index, count)).collect()
}

/// Whether two shards may have documents in common. A shard that no split has made doesn't say how many there were,
/// but that number divides every later one.
pub(super) fn may_overlap(first: ShardId, second: ShardId) -> bool {
    let (coarse, fine) = (first.min(second), first.max(second));
    let Some(count) = fine.split_into() else { return coarse == fine };
    let mut divisors = (1..=count).filter(|&it| count.is_multiple_of(it));
    match coarse.split_into() {
        Some(own) => divisors.all(|it| !own.is_multiple_of(it) || coarse.index() % it == fine.index() % it),
        None => divisors.any(|it| fine.index() % it == coarse.index()),
    }
}
