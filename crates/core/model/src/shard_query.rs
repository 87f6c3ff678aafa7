//! What one shard is asked, what it may be told while it scans, and what it ends with.

use serde::{Deserialize, Serialize};

use crate::{Filter, RankKey, Ranking, Score};

/// The numbers behind BM25 at one snapshot: one shard's share, or the sum over all shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statistics {
    pub documents: u64,
    pub tokens: u64,
    /// How many documents hold each of the query's terms, in the query's order.
    pub holding: Vec<u64>,
    /// The [fingerprint](Filter::related_fingerprint) of the values that the filter's `related` stand for.
    /// It is in no score, but it too is collected from all shards, and the proof holds it to their shares.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub related: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Statistics {
    pub fn add(&mut self, share: &Statistics) {
        self.documents += share.documents;
        self.tokens += share.tokens;
        self.related = self.related.wrapping_add(share.related);
        self.holding.resize(self.holding.len().max(share.holding.len()), 0);
        for (sum, holding) in self.holding.iter_mut().zip(&share.holding) {
            *sum += holding;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardQuery {
    pub ranking: Ranking,
    /// Corpus-wide. Ignored by a ranking without text.
    pub statistics: Statistics,
    pub filter: Option<Filter>,
    /// Documents at or before this key are not candidates, though they are counted. Under a sort this
    /// and all other keys are [spelled by it](crate::Sort::rank_key).
    pub after: Option<RankKey>,
    /// The most hits to return.
    pub limit: u32,
    pub count: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardHits {
    /// Exact, best first.
    pub hits: Vec<RankKey>,
    /// Every candidate that is not in `hits` ranks strictly after this. `None`: there is none.
    pub floor: Option<RankKey>,
    /// All matches, whatever the cutoff, the limit and `after`. Present if it was asked for.
    pub count: Option<u64>,
}

/// A running scan's link to the outside. Whatever it says, the scan's floor stays true.
///
/// A scan calls it every few thousand documents, perhaps from several threads.
pub trait Advisor: Send + Sync {
    /// Documents that rank strictly after this key may be withheld. It may rise or fall.
    fn cutoff(&self) -> Option<RankKey>;

    /// `found` holds the scores of candidates that were not reported before, and `done` is the share
    /// of the scan that is over, from 0 to 1.
    fn report(&self, found: &mut dyn Iterator<Item = Score>, done: f32);

    /// Whether early reports are of use. If not, a scan need not go out of its way to make them.
    fn listens(&self) -> bool {
        true
    }

    fn is_cancelled(&self) -> bool;
}

pub struct NoAdvice;

impl Advisor for NoAdvice {
    fn cutoff(&self) -> Option<RankKey> {
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn listens(&self) -> bool {
        false
    }

    fn is_cancelled(&self) -> bool {
        false
    }
}
