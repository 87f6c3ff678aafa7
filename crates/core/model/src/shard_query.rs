//! The interface of one shard's scan: the query that it gets, the cutoff that it may be given while
//! it runs, and the result that it ends with.

use std::pin::Pin;

use serde::{Deserialize, Serialize};

use crate::{Filter, RankKey, Ranking, Score, Statistics};

/// What one shard is asked to search for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardQuery {
    pub ranking: Ranking,
    /// The statistics of the whole corpus. A ranking without text ignores them.
    pub statistics: Statistics,
    pub filter: Option<Filter>,
    /// Documents that rank at or before this key are counted but not returned. In a sorted search,
    /// this and all other keys are encoded by [`Sort::rank_key`](crate::Sort::rank_key).
    pub after: Option<RankKey>,
    /// The most hits to return.
    pub limit: u32,
    pub count: bool,
}

/// What one shard's scan found, and a statement of what it left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardHits {
    /// The hits with their exact scores, best first.
    pub hits: Vec<RankKey>,
    /// Every candidate that is not in `hits` ranks strictly after this key. `None` means that the
    /// shard left nothing out.
    pub floor: Option<RankKey>,
    /// The number of matches, if the query asked for it. It does not depend on the cutoff, the
    /// limit or `after`.
    pub count: Option<u64>,
}

/// Connects a running scan to its search: it supplies the current cutoff, and takes reports of
/// progress. The cutoff is only advice. Whatever it is, the floor that the scan ends with stays
/// true.
///
/// A scan calls these methods every few thousand documents, possibly from several threads.
pub trait Advisor: Send + Sync {
    /// The scan may leave out documents that rank strictly after this key. The key may move in
    /// either direction between calls.
    fn cutoff(&self) -> Option<RankKey>;

    /// Reports progress. `found` has the scores of the candidates found since the last report, which
    /// are estimates if the ranking has a vector. All reports so far come from at most the fraction
    /// `done` of the documents, from 0 to 1.
    fn report(&self, found: &mut dyn Iterator<Item = Score>, done: f32);

    /// Reports the estimates of some different documents that were picked for being good, before any other report.
    /// They are no fair sample, and later reports may have them again.
    fn report_seeds(&self, _seeds: &mut dyn Iterator<Item = Score>) {}

    /// A random number, by which the scan chooses where to begin. It differs between the nodes of a search.
    fn seed(&self) -> u32 {
        0
    }

    /// Reports that all codes have been scanned, and that `unread` vectors must now be read unless the cutoff
    /// rises. `best` replaces the scores that were reported before. If there is a result, the scan waits for it.
    fn last_cutoff(
        &self,
        _best: &mut dyn Iterator<Item = Score>,
        _unread: usize,
    ) -> Option<Pin<Box<dyn Future<Output = ()> + Send>>> {
        None
    }

    fn is_cancelled(&self) -> bool;
}

/// An advisor that never gives a cutoff and never cancels.
pub struct NoAdvice;

impl Advisor for NoAdvice {
    fn cutoff(&self) -> Option<RankKey> {
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn is_cancelled(&self) -> bool {
        false
    }
}
