//! Lets a text scan begin before the statistics of the corpus are known.
//!
//! Each node scores with a *guess*: its own shards' share of the statistics, scaled up to the whole collection.
//! Each shard's ending then has its true share, and what each hit's score is made of. So the coordinator learns
//! the true statistics, and [`rescored`] turns each result into one that the shard could have sent had it known
//! them. [`prove`](crate::prove) does the rest. A bad guess can only make the proof fail.

mod bound;

use tideline_model::score::{self, Bm25};
use tideline_model::{DocId, Filter, QueryTerm, RankKey, Score, Statistics, TextQuery};

use crate::{KeySet, ScoringBasis, ShardResult};

pub use bound::highest_exact_score;

/// How often a query repeats each of its terms. Scores depend on nothing else about it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TermRepeats(pub Vec<u32>);

impl TermRepeats {
    pub fn of(text: &TextQuery) -> Self {
        Self(text.terms.iter().map(|term| term.repeats).collect())
    }

    /// A query that scores like the real one.
    pub fn query(&self) -> TextQuery {
        TextQuery {
            terms: self.0.iter().map(|&repeats| QueryTerm { term: String::new(), repeats }).collect(),
            by_third_rule: None,
        }
    }
}

/// Filters that every document which passes `filter` passes too: itself, and then its parts if it is an `and`.
pub fn conjuncts(filter: Option<&Filter>) -> impl Iterator<Item = &Filter> {
    let parts = if let Some(Filter::And(parts)) = filter { &parts[..] } else { &[] };
    filter.into_iter().chain(parts)
}

/// Whether each of so many `terms` is visible in some shard, or `None` unless every shard's guess says.
pub(crate) fn visible_terms<'a>(
    mut results: impl Iterator<Item = &'a ShardResult>,
    terms: usize,
) -> Option<Vec<bool>> {
    results.try_fold(vec![false; terms], |mut anywhere, result| {
        let visible = &result.ending.as_ref()?.guess.as_ref()?.visible;
        anywhere.iter_mut().zip(visible).for_each(|(anywhere, here)| *anywhere |= here);
        (visible.len() == terms).then_some(anywhere)
    })
}

/// The score of a document whose length is `counts[0]`, and which holds each term as often as the rest says.
pub fn score_of(bm25: &Bm25, counts: &[u32]) -> Score {
    let held = counts[1..].iter().enumerate().filter(|&(_, &frequency)| frequency > 0);
    score::text(held.map(|(term, &frequency)| bm25.units(term, frequency, counts[0])).sum())
}

/// Turns the result of a scan with a guess into one with the statistics `sums`: the hits get their exact
/// scores, and the floor is widened until no document that the shard withheld can rank at or before it.
///
/// Returns `None` if the result is incomplete or doesn't agree with its guess. It then keeps the guess's
/// digest, for which the proof rejects it.
pub fn rescored(result: &ShardResult, text: &TextQuery, sums: &Statistics) -> Option<ShardResult> {
    let mut ending = result.ending.clone()?;
    let guess = ending.guess.take()?;
    let terms = text.terms.len();
    let hits = result.hits.keys().get(..ending.hits as usize)?;
    let is_whole = !result.lacks_hits()
        && result.bases.iter().eq([&ScoringBasis::new(ending.basis.snapshot, &guess.statistics)])
        && guess.statistics.related == sums.related
        && guess.counts.len() == hits.len() * (terms + 1)
        && [&guess.statistics, &ending.share, sums].iter().all(|it| it.holding.len() == terms);
    if !is_whole {
        return None;
    }
    let (guessed, exact) = (Bm25::new(text, &guess.statistics), Bm25::new(text, sums));
    let mut unsent_holders = ending.share.holding.clone();
    let mut keys = Vec::with_capacity(hits.len());
    for (hit, counts) in hits.iter().zip(guess.counts.chunks(terms + 1)) {
        if score_of(&guessed, counts) != hit.score {
            return None;
        }
        for (unsent, &frequency) in unsent_holders.iter_mut().zip(&counts[1..]) {
            *unsent = unsent.checked_sub((frequency > 0).into())?;
        }
        keys.push(RankKey { score: score_of(&exact, counts), id: hit.id.clone() });
    }
    // No candidate holds a term that the key can't see. If such a term widened the floor, the number of second scans
    // would tell the key that it exists.
    let may_hold = |term: usize| unsent_holders[term] > 0 && guess.visible.get(term) != Some(&false);
    // Two documents may tie under the true statistics and not under the guess, so the floor's id says nothing
    // any more. No document has the empty id, so only a strictly higher score ranks before the new floor.
    ending.floor = ending.floor.map(|floor| RankKey {
        score: highest_exact_score(floor.score, &guessed, &exact, may_hold),
        id: DocId::default(),
    });
    ending.hits = keys.iter().filter(|&key| ending.floor.as_ref().is_none_or(|it| key <= it)).count() as u32;
    ending.basis = ScoringBasis::new(ending.basis.snapshot, sums);
    let mut hits = KeySet::default();
    hits.add(keys);
    Some(ShardResult { attempt: result.attempt, hits, bases: [ending.basis].into(), ending: Some(ending) })
}
