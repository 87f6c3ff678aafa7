//! The proof that a search's answer is exact. No ranking reaches a client without passing [`prove`].
//!
//! Every shard says that it has sent all its candidates up to its floor. If the k-th best of the hits that
//! arrived ranks at or before every floor, then whatever was withheld ranks after it, and the k hits are the
//! best of the corpus. The other checks make sure that these statements are about this search, this snapshot
//! and these statistics.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tideline_model::{Digest, RankKey, ShardId, Snapshot, Statistics};

use crate::{AttemptId, Ending, KeySet, ScoringBasis};

/// Everything that has arrived from one shard in its latest attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardResult {
    pub attempt: AttemptId,
    pub hits: KeySet,
    /// The distinct bases of the frames that arrived. If a request is delivered twice, its two runs have the same
    /// attempt id but may differ in their basis, so the ending of one can't vouch for the hits of the other.
    pub bases: Vec<ScoringBasis>,
    pub ending: Option<Ending>,
}

/// Why the hits at hand may not be the answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProofFailure {
    /// These shards may hold a winner that has not arrived. At least k real hits rank at or before `cutoff`,
    /// so it is safe to ask them again with it.
    Shards { shards: Vec<ShardId>, cutoff: Option<RankKey> },
    /// The statistics that everything was scored with are not those of the corpus.
    Statistics,
}

/// Returns the best `k` hits of the whole corpus, best first, or the reason why they are not certain.
/// `results` must have an entry for every shard of the collection. A hit is given by its place among
/// those of all shards in turn, so that the caller need not copy it.
///
/// `snapshots_of` gives the snapshots at which a shard is known to be just as it is at the search's own.
pub fn prove(
    k: usize,
    snapshots_of: impl Fn(ShardId) -> RangeInclusive<Snapshot>,
    sums: &Statistics,
    results: &BTreeMap<ShardId, ShardResult>,
) -> Result<Vec<usize>, ProofFailure> {
    let digest = ScoringBasis::new(Snapshot::default(), sums).digest;
    let endings =
        Vec::from_iter(results.iter().map(|(&shard, it)| it.ending_on(snapshots_of(shard), digest)));
    let sound = results.values().zip(&endings).filter(|(_, ending)| ending.is_some());
    let keys = Vec::from_iter(sound.flat_map(|(result, _)| result.hits.keys()));
    let mut top = RankKey::order(&keys, |key| key);
    top.truncate(k);
    let kth = top.last().map(|&place| keys[place]).filter(|_| top.len() == k);

    let mut shares = Statistics::default();
    let mut shards = Vec::new();
    for ((&shard, result), ending) in results.iter().zip(endings) {
        match ending {
            Some(ending) if !result.lacks_hits() && clears(kth, ending) => shares.add(&ending.share),
            _ => shards.push(shard),
        }
    }
    if !shards.is_empty() {
        return Err(ProofFailure::Shards { shards, cutoff: kth.cloned() });
    }
    if shares == *sums { Ok(top) } else { Err(ProofFailure::Statistics) }
}

/// Whether everything that the shard withheld ranks after the k-th hit. If there are fewer than k hits,
/// anything that was withheld would be a winner.
fn clears(kth: Option<&RankKey>, ending: &Ending) -> bool {
    ending.floor.as_ref().is_none_or(|floor| kth.is_some_and(|kth| kth <= floor))
}

impl ShardResult {
    /// Returns the shard's ending, provided that it belongs to this attempt and that all frames had one
    /// basis, of such a snapshot and this digest.
    fn ending_on(&self, snapshots: RangeInclusive<Snapshot>, digest: Digest) -> Option<&Ending> {
        let is_right = |basis: &ScoringBasis| snapshots.contains(&basis.snapshot) && basis.digest == digest;
        let is_on_basis = self.bases.len() == 1 && self.bases.iter().all(is_right);
        self.ending.as_ref().filter(|ending| ending.attempt == self.attempt && is_on_basis)
    }

    /// Whether fewer hits have arrived than the ending says were sent.
    ///
    /// Only hits up to the floor are counted. A hit beyond it, from a second run of a repeated request, must
    /// not make up for one that was lost.
    pub(crate) fn lacks_hits(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| {
            let is_within = |hit: &RankKey| ending.floor.as_ref().is_none_or(|floor| hit <= floor);
            self.hits.keys().partition_point(is_within) < ending.hits as usize
        })
    }
}
