//! The check that stands between every search and its client.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{RankKey, ShardId, Snapshot, Statistics};

use crate::{AttemptId, Ending, KeySet, ScoringBasis};

/// All that arrived from one shard in its latest attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardResult {
    pub attempt: AttemptId,
    pub hits: KeySet,
    /// Of every frame. Two runs of a repeated request share an attempt, so the ending of one can't
    /// speak for the hits of the other.
    pub bases: BTreeSet<ScoringBasis>,
    pub ending: Option<Ending>,
}

/// Why the hits at hand may not be the answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProofFailure {
    /// These shards may hold a winner that isn't here. At least k real hits rank at or before
    /// `cutoff`, so they can be asked again with it.
    Shards { shards: Vec<ShardId>, cutoff: Option<RankKey> },
    /// The statistics that everything was scored with are not those of the corpus.
    Statistics,
}

/// The best `k` of the whole corpus, best first, or the reason why that isn't certain.
/// `results` has an entry for every shard of the collection.
pub fn prove<'a>(
    k: usize,
    snapshot: Snapshot,
    sums: &Statistics,
    results: &'a BTreeMap<ShardId, ShardResult>,
) -> Result<Vec<&'a RankKey>, ProofFailure> {
    let basis = ScoringBasis::new(snapshot, sums);
    let sound = results.values().filter(|result| result.ending_on(basis).is_some());
    let top = best(k, sound.flat_map(|result| result.hits.keys()).collect());
    let kth = top.last().copied().filter(|_| top.len() == k);

    let mut shares = Statistics::default();
    let mut shards = Vec::new();
    for (&shard, result) in results {
        match result.ending_on(basis) {
            Some(ending) if !result.lacks_hits() && clears(kth, ending) => shares.add(&ending.share),
            _ => shards.push(shard),
        }
    }
    if !shards.is_empty() {
        return Err(ProofFailure::Shards { shards, cutoff: kth.cloned() });
    }
    if shares == *sums { Ok(top) } else { Err(ProofFailure::Statistics) }
}

/// Whether all that the shard withheld ranks after the k-th hit. With fewer than k hits, anything
/// withheld would be a winner.
fn clears(kth: Option<&RankKey>, ending: &Ending) -> bool {
    ending.floor.as_ref().is_none_or(|floor| kth.is_some_and(|kth| kth <= floor))
}

impl ShardResult {
    fn ending_on(&self, basis: ScoringBasis) -> Option<&Ending> {
        let is_on_basis = self.bases.iter().eq([&basis]);
        self.ending.as_ref().filter(|ending| ending.attempt == self.attempt && is_on_basis)
    }

    /// Only hits up to the floor are counted. One beyond it, sent by a second run of a repeated
    /// request, must not stand in for one that was lost.
    pub(crate) fn lacks_hits(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| {
            let is_within = |hit: &RankKey| ending.floor.as_ref().is_none_or(|floor| hit <= floor);
            self.hits.keys().partition_point(is_within) < ending.hits as usize
        })
    }
}

/// The best `k` of `keys`, best first.
fn best(k: usize, keys: Vec<&RankKey>) -> Vec<&RankKey> {
    RankKey::order(&keys, |key| key).into_iter().take(k).map(|index| keys[index]).collect()
}
